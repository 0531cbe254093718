# How the lab judges calls between functions

**Problem.** A buyer sees one answer, and the shop's checkout makes four calls to give it. Each of those has the same promises as the buyer's request: one response, no second run, one snapshot.
The checker must not take the nodes' word for them.

| Option | |
|---|---|
| Fold each callee's digest into the caller's | Not built. It proves the data, but loses the callee's data version, order id and snapshot |
| Have each callee report its runs to the back office | Not built. It doubles the calls, on cores that are already short |
| **The caller passes on each reply: status, headers and body** | An answer grows about sevenfold. Judging all answers took 0.08 of a core at 4,600 requests/s, of which 480 had calls |

So each call has a record like a buyer's, and the same oracle, checker and audit of charges read it.

- **A failure lists the calls so far.** Later ones cannot have run, and a refused one says whether it may have. Nodes' counts of executions are held to that.
  Where the caller's answer is lost, each of its calls may have run once.
- **A callee that pays has its own account,** named by the buyer and the call's path. That shows a second run without any node's count.
- **Old data in a callee makes the buyer late,** once, however many callees had it.
- **A weak spot:** a call that gets no response is excused by a kill or a pause of any node, since the record does not say where its caller ran.

## What it found

- A server's rehearsed samples have request ids, so their calls passed for buyers'. The checker counted 1,455 runs too many, and such calls could be refused in a warm-up.
- Rights stayed on full nodes whose room could be taken, while the allotment waited for them on free ones. 35 of the 100 random schedules with calls and priorities met that.

## Set-up

A caller's samples make real calls, so its deploy waits for its callees'. All others run side by side. On 32 cores `shop-16` deploys in about 250 s, against 130 s without calls,
because the Java checkout's warm-up follows that of `seats`. Deploying a barely warmed callee first would hide that wait. It was not built, since the run would then begin with older revisions about.
