# Overdue starts

A start that hung counted as capacity until `warmup_timeout`, two minutes by default, and its function was down meanwhile
([N2](../bugs/bug-n2-a-hung-start-stood-for-the-min.md)). From outside, a hung start looks like a slow one.

| Option | Why not |
|---|---|
| End every start after a few usual times | On crowded cores all starts are late together, and all their work would be lost. |
| Start another for each late one | That doubles the load which made them late, and fills the room while a database is down. |
| Try again only on the same node | It does not help if that node alone cannot reach the database. |

These were judged by reasoning, and not built. What was chosen:

- A start is overdue after five usual times, and 10 s at least. It goes on, but counts for nothing.
- Its node makes one trial at a time beside it. A trial that succeeds shows that the earlier starts are hung, and ends them.
- The site gives that node no room beyond its other instances. Floors, images and rights already follow room, so they move.
- An overdue trial is given up for another, which gets twice as long.

At first a start was also given up if it had the only place for a trial. That cured a hang at a quota of 1, but killed starts that
were only slow, on node after node ([J1361](../bugs/bug-j1361-slow-starts-are-all-given-up.md)). It was withdrawn. No node could know
that another had tried already, so the lead now picks one start, once, and only while requests are refused.

In the simulator, a function with a quota of 8 and a `min` of 0 or 1 loses nothing from 30 s after its instances die, whether
one start hangs or all those of one node. A canary's starts are never overdue, since they hold back only the canary.
