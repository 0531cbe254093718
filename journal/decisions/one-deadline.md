# One deadline for a buyer's whole chain

**Problem.** With 7% more buyers than one callee's rights could serve, the shop lost 20 to 25%, mostly as late answers. Each call got a fresh
deadline, and each queue could stand at two thirds of its own. With retries, 2.5 times the load lost 59% where 48% is the floor: a buyer who got in on
a retry was late. And a crawl of low priority made 16% of the orders fail at a callee that they shared.

**Decision** (743cfc33, 9302fb2f). A node tells three kinds of load apart, in `plan/route/limits.go`.

| Load | Known by | A request may wait |
|---|---|---|
| Passing | anything else | as before |
| Lasting | no lane has been free for a whole deadline, and no instance can be added | while its wait and duration fit what its buyer can spare |
| Excessive | it has also refused one since a lane was last free, and is at the limit of its rights or room | a fifth of the deadline, or a third for a call |

What a buyer can spare is its time left, less the caller's *rest*: the upper quartile of how long its requests go on after that call. The call carries
this as a difference from its own budget, which needs no correction for waits and hops. Older nodes ignore it.

Quotes and windows are kept for each rank. Queues were already in order of priority, but a node with no instance went by quotes that counted the whole
queue, and by windows that the crawl's refusals had closed.

## Figures

Lost, in per cent. Real runs had six cores of a busy machine, where the shop at its full rate loses 72 to 82% for want of CPU. So it ran slowed
down: all times multiplied, and the rate divided, by two or three. Those runs still had their cores 61 to 93% busy.

| `scenarios/hard`, `--standby on` | Simulated, before | After | Real, before | After |
|---|---|---|---|---|
| `shop-stranded-16` | 4.9 to 6.0 | 4.1 to 5.1 | | 2.9, at a third |
| `shop-many-lanes-16` | 20 to 25 | 5.2 to 6.4 | 62, at half | 36 and 10, at half; 8.7, at a third |
| `shop-silent-site-16` | 0.5 to 0.7 | the same | | 0.4 and 1.3, at a third |
| `retry-storm-12` | 60 | 48.0 to 48.6 | 58.8 | 49.1 |
| `shared-callee-8`, orders | 3.6 to 16 | 0 | 19.4 | 0 |
| Its crawl's answers, of about 4,150 left | 4,200 to 4,600 | 4,020 | 4,758 | 3,920 |

These are of 743cfc33 or near it. With the corrections below, and other changes too, real runs lost 4.1% of `shop-many-lanes-16` at a third, 49.5% of
`retry-storm-12`, and no order. The shop has not run at its full rate on ten cores.

## Options

| | |
|---|---|
| Fit every request at all times | Not built. A burst that the queue absorbs today would be refused, and so would an export's call that happens to come just before the deadline |
| Hurry every call of a request | Built first. An export that calls in a loop has no rest after its last call, so its calls near the deadline were hurried. Only the first to each callee is now |
| Give a call of unknown origin the latest time of any open request | Built first. With many lanes that is a fresh deadline anyway |
| Calls' short queue at 20, 30 or 100% of the deadline | `shop-many-lanes-16`, simulated: 5.2 to 6.9, 5.0 to 6.5, and 5.2 to 6.4. Hurrying does the work. A third is kept for calls that cannot be hurried |
| Refuse buyers at the door while a callee is full | Not built. It would turn failures into refusals, and lose no fewer. But a page that can do without the callee, or seldom calls it, would be refused for nothing. **So a chain with lanes to spare still sheds its excess at the full callee**, as the caller's own error |

## Wrong guess: a short queue is free

It costs what the long one held, once in each overload: about 100 ms of the fleet's capacity. A fleet of 100 that was 12% over its quota for five
seconds, with no retries, lost 7.3% for 6.1% in the simulator.

Worse, the first version also shortened queues where cores were the limit. A request that was barely over the limit here went to a queue that was barely under
it, and the hops took the missing CPU. A step to 92% of six cores lost 38 and 14% in real runs, against 0.8 and 2.9% with these rules off, on a noisy machine.

| The step, simulated on shared cores | Long queues | As first built | Choose as usual, then refuse | Peers under half of the limit | Under a fifth, **chosen** |
|---|---|---|---|---|---|
| 2,600 a second, quota to spare | 0.8 to 1.3 | 1.7 to 2.4 | 1.4 to 2.1 | | |
| The same, short only at the limit of rights, **chosen** | | 0.8 to 1.3 | 0.8 to 1.3 | | |
| 3,000 a second, quota full too | 13 to 15 | 18 to 19 | 12 to 14 | 16 to 17 | 14 to 16 |
| `shop-many-lanes-16`, six seeds | 14 to 22 | 3.5 to 4.8 | 4.2 to 5.9 | 3.5 to 4.9 | 3.6 to 5.1 |

With both corrections, the real step lost 9.2 and 7.7%, against 13.8 and 9.0% with the rules off, in turn on a still busier machine.

The limit on peers at first also held for a priority that had not overflowed, and counted a link's lag as a queue. Real runs then lost 0.37% of the orders, and 14.1% on
the slow link. After 84df2f48 they lost none, and 12.4 to 12.6%.

## At the full rate, on ten cores

These are of 119c4461, on seeds 73101 to 73104, while the machine's other cores were busy. No earlier commit ran in turn with them. **Both miss the target of 6%.**

| Scenario | Lost, % | c03f4e22, on another machine |
|---|---|---|
| `hard/shop-stranded-16` | 14.1, 11.2, 8.7, 8.9 | 6.4 to 17 |
| `hard/shop-many-lanes-16` | 20.2, 11.8, 7.2, 9.6 | 21.1, 29.9 |

In the first of those runs, 60% of the lost were refused at the door, 16% at `pricing`, and 16% were late. 29% of the cores' time was idle, but nodes waited for a core
0.6 s for each second that they ran. They forwarded 47% of the requests, and took 3.8 ms of CPU for each checkout, as much as the instances. So cheaper and nearer calls come next.
