# J1120: a trace or a context alone cannot say whether an order is real

Open.

**Found by.** The model that fixed J1341.

**How it showed.** A shop with real buyers answers a rehearsed order, and then calls with only its trace or Go context. The call has
`Forktree-Maybe-Rehearsal`, so it is charged. The other way round, a loop that a rehearsed request began marks real orders, while that
request is open or its instance has no buyers.

**Cause.** A trace says which request began the work, and not which order the work has in hand.

**Why no rule of the node's can be right.** Take a handler that puts its order in a shared queue, and then settles the queue's oldest order under its own context.
Give it one rehearsed request. If the queue was empty, its call is for the rehearsed order, and must be marked. If a real order was waiting, it must not be.
The real order may have come from another system, and the queue is in a database behind TLS. The call may say only "charge order 17" in both runs, since the shop
numbers its orders. So every node has seen the same requests, and sees the same call at the same time. Only the program's own data differ, and any rule is wrong in one run.

Each case that is open is this pair of runs, with the call at another moment:

| The call comes | The node says | It is wrong if | To say the other would |
|---|---|---|---|
| while the rehearsed request is open | rehearsed | a real order was waiting | charge every rehearsed order of a shop that calls from its handler |
| after the answer, in an instance with no buyers | rehearsed | a real order was waiting | charge every rehearsed order that a quiet shop settles after its answer |
| after the answer, beside buyers or over a minute after the rehearsal | maybe | the queue was empty | skip real charges for as long as a loop lives |

To count the buyers of all instances, and not of one, only moves runs from the second row to the third. To refuse a rehearsal beside buyers leaves the first two rows, and buyers may come once it has begun.

| Way | Fault |
|---|---|
| Trust the trace | Built. It [skipped real charges](bug-j1341-loop-keeps-rehearsed-trace.md). |
| Never trust it after the answer | Built. It [charged rehearsed orders](bug-v1-mark-lost-after-answer.md), even in a shop with no buyers. |
| Trust its first call, or a short time | Both runs above have one prompt call. |
| Instances for the rehearsal alone | The queue is shared. It also fails at a quota of 1. |
| Refuse the doubtful call | A program that does not try again loses the real charge. |
| Sign `{{id}}`, and search bodies for it | A batch has both kinds, and most shops number orders themselves. |

**What works.** The request's id, kept with the order, is proof in both directions. So is the header, if it is sent empty for a real order.

**Tests.** `TestMarksTravelWithOrdersThatAreChargedLater` is an expected failure for the first half, and
`TestRehearsalBesideBuyersThroughAQueueChargesEachRealOrderOnceAndNoOther` for the second. Both demand the right mark for a kept id.
