# What clients may hold: one budget, and the stalled go first

Version 0.1 had a bound for large bodies and a count of requests, and none for connections, headers or answers. 15,000
connections with 30 KiB of header and an unfinished body took a node from 482 to 2,423 MB. 256 requests that only announced
1 MiB filled the room for large bodies, which a small request in chunks needs too.

**Now** each connection has an account in one budget of bytes and descriptors (`gateway/budget.go`). Buffers begin at 4 KiB
and grow with what arrives, not with what is announced. When the budget is full it closes idle connections until they hold half of it,
and then sheds stalled clients, by bytes held times seconds stalled. If that frees too little, large requests are refused, and small ones a quarter later.

`TestStalledClientsCostANodeLittleMemoryAndNoBuyer` gives one node every attack in turn, beside 300 checkouts a second. The
most that its memory had grown, in MB, with a budget of 96 MiB. The machine was shared, at a load average of 25 to 110:

| | 15,000 in a body | 15,000 in a header of 5,000 fields | 1,000 in a chunk | 600 read nothing | 15,000 idle | Checkouts lost |
|---|---|---|---|---|---|---|
| 0.1, which kept much of each attack into the next | 2,287 | 7,864 | 8,422 | 10,511 | 11,219 | 1,207 of 12,108 |
| A client is stalled from when the node began to read | 188 | 319 | 302 | 295 | 238 | 8 of 7,607 |
| only while the node is blocked on it, and the kernel agrees; collect after shedding | 188 | 328 | 337 | 233 | 280 | 0 |
| parse a header only when it is whole; return freed pages | 222 | 179 | 370 | 238 | 120 | 0 |
| count outgrown and refused buffers as garbage too | 230 | 118 | 295 | 164 | 101 | 1 of 8,360 |
| **refuse large requests while garbage waits** (three runs) | 105, 124, 80 | 94, 134, 77 | 132, 157, 131 | 133, 148, 140 | 147, 175, 145 | 0, 0, 0 |

## Wrong guesses

- That a request which has taken 20 ms to read is stalled. On a busy node it is the node that is late.
- That an unfinished header costs its text. The parser builds its fields as it goes, at many times the size.
- That the heap stays within twice what is live. An attack allocates faster than a starved collector frees.

## Slow buyers

At first all clients were ranked by bytes times the share of their timeout that they had used. An idle connection has ten minutes and
a request ten seconds, so a flood of idle clients shed buyers whose first byte or body was 100 ms late: a reviewer lost 37 of 4,251.
The test now keeps such buyers, and late readers of a 50 KB answer, beside every attack. Its first version passed without a fix, probably
because their pause went by in the kernel's queue of connections. Some now begin it only when they have heard from the node.

| Lost, of 1,600 to 4,900 slow buyers beside each attack | idle | in a header | the others | Checkouts on kept connections |
|---|---|---|---|---|
| By share of timeout | 39 | 23 | 0 | |
| By byte-seconds, with an idle connection's divided by the chance that a request crosses with its close (two runs, the first with the first test) | 0 | 13, 1 | 0 | 0 |
| and nobody is shed under 16 KiB-seconds until the overdraft is nearly gone | 0 | 0 | 0 | 5 broken |
| That floor, and idle connections go first, but only down to half of the budget (seven runs) | 0 | 0 | 0 | 2 broken, in one run |
| **and the least used of them first** (four runs) | 0 | 0 | 0 | 0 of 45,182 |

A ranking alone was not enough. In a fast flood few attackers are old enough to be on the list, so a search goes down it as far
as the buyers. With the floor the node accepts more slowly instead. And closing an idle connection is not quite free: a pool wants its spare connections just when an attack slows the node,
and closing a few dozen frees next to nothing. Four runs are too few to show that the last step ends such losses, and it cannot help a
connection that was used only once. The floor costs memory: the node grew by up to 234 MB, where it had grown by 175.

## Hang-ups

`net/http` starts a goroutine and a read for each request, to see the client go. Here each connection is registered once with
a second epoll instance, which asks only for its end. A FIN does not say whether requests lie unread before it, and under TLS
the closing alert always does, so the gateway then reads ahead. That read cannot block. Polling the socket from a timer was not tried.

Between nodes a cancellation travels in its call's own lane, or it would arrive first and be ignored. A node that serves
a call now expects signs of life from the caller, since a machine that loses power closes nothing.

`test/cost`'s request that does nothing, at 1,100 a second, old and new in turn on a machine at a load average of 60: the nodes
spent 176, 203, 187 and 184 µs on each before the hang-ups and the budget, and 154, 197, 180 and 195 after. A forwarded call has five
allocations more, and with 64 callers took 17 µs where it took 13.

## What is left

- When idle connections alone fill the budget, the least used are closed, and a close can cross with a request. That is probably
  the one checkout lost above. In the first and last rows the idle attack came last, beside checkouts on new connections only.
  That hid whatever it does to buyers, so they now stay for it. Three runs with six such floods each lost none of their 44,930 checkouts.
- A 50 KB answer fits in the kernel's buffers, so the node never waits for its reader. A request that is
  more than half a second late is over the floor, and is ranked with the attackers.
- The kernel's receive buffers are outside the budget. Its send buffers hold 64 KiB of unsent answer each.
- A long header that is refused is not counted as demand, as its function is not known yet.

## One failure

`TestStalledClientsCostANodeLittleMemoryAndNoBuyer` failed once at b0d6f8c, beside other packages' tests. Among 15,000 clients that stop in a header of many fields, 7 of 4,197 slow buyers were lost, where under 0.1% may be.
The five that were logged got 429 after their invited body was late. No buyer was lost in one more run of that code, or in two of 3c3b19f, one of them on two cores. The likely cause is in [its own page](../bugs/bug-waiting-requests-took-the-overdraft.md). The test is unchanged.
