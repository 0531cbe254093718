# Priority

**Problem.** A node's room went to whoever asked first. A report took 16 of 18 places, and the checkout refused 200 of 200 orders.
In a simulated `two-tenants-16` the checkout lost 87%.

**Roofline.** Room changes hands in the rest of a request, an exit, a fork and one or two planning periods: about 100 ms beside requests of 30 ms.
That is within the deadline, so the checkout need lose nothing. It keeps 36 of 96 places busy on average, and browsing wants 99, so browsing must lose about 40%.

## Who decides

| Option | |
|---|---|
| Each node evicts for its own queue | Not built. It saves a period, but one stall would empty the node, and shares of a node are not shares of a site |
| An ending instance gives its place up at once | Not built. It would be in time for any ramp, but breaks `--room`, which is many nodes' only bound on memory |
| **The site's planner allots, and the node keeps and grants the room** | One pass, an eighth of a planning step in a profile of the simulated `shop-16`. It sees only the functions in the step |

The pass starts from the instances that run, and moves one place at a time. An equal is never left with fewer than the taker, so nothing moves back.
Images and rights go by the room that a function could take, so they are in place before any instance ends.

A minimum comes before every priority, since otherwise it would wear away as its instances were replaced. A hold yields only to a higher priority, since held instances were promised to stay.

## Room and memory

`two-tenants-16`, simulated, seed 43. Each row differs from the second in one thing.

| Lost, % | Checkout | Browsing |
|---|---|---|
| No pass | 87.1 | 8.9 |
| As built | 0 | 56.2 |
| Equal priorities | 0, with a p99 of 75 ms for 9 | 46.7 |
| No headroom | 0 | 52.5 |
| Chance peaks believed | 0 | 57.4 |
| 1,000 MB a node | 0 | 61.0 |

Headroom gains nothing there. It is kept for real stalls, which is a judgement and not a measurement. Ignoring chance peaks matters in small pools:
at 50 requests a second in each of two sites, 15 instances made way in 26 s and not 26.

Taking a lower priority's room where the image is, though other nodes are free, took the checkout's mean loss in a simulated `shop-16` with evicted images from 1.05% to 0.44% (six seeds).
With standby, the whole pass made no difference to `shop-16` or `shop-faults-16`, which are not short of room.

With real processes on a 32-vCPU EPYC, at 522068ad. Every run was valid and kept the promises. The code before the pass was only simulated.

| Seed | Checkouts lost, of about 120,000 | Their p99, ms | Browsing lost, % |
|---|---|---|---|
| 77301 | 0 | 22 | 57.6 |
| 77302 | 0 | 15 | 56.8 |
| 77303 | 0 | 15 | 56.4 |
| 77304 | 0 | 17 | 57.5 |
| 77305 | 0 | 15 | 58.0 |
| 77306, with equal priorities | 0 | 51 | 47.6 |

## Functions that are slow to end

| An exit takes | 0.3 s | 1 s | 10 s |
|---|---|---|---|
| Simulated checkout's loss, % | 0.010 | 2.5 | 62 |
| With the forecast lengthened by the measured time | 0.004 | 2.1 | 62 |

No forecast sees a ramp before it begins, so room that cannot be had back must not be lent. A function whose requests or exits take over 2 s leaves up to half of each node
to higher priorities, and so does one that has yet to answer a request. On four real nodes of a busy machine, beside reports of 15 s, a checkout that calls another function had lost 192 of 192 orders.
That rule alone left it at 175 of 176: the checkout took all that was free, and its callee got only a promise. Dividing the room at hand first made it 0 of 1,098 and 12 of 1,091.

**Still missed:** a slow exit is learnt only by seeing one, so the first ramp beside it loses as in the table. A schedule avoids that, since its room is cleared 30 s ahead.

## Cores

Two real nodes on three quiet cores of a Xeon, Node.js replicas. A report of 50 ms of processor time fills the cores. The checkout takes 3 ms, and rises from 15 to 300 a second. Two runs each.

| Checkout's loss in 10 s, % | |
|---|---|
| Equals, as before | 46, 54; it never recovered |
| Equals, which may grow to 85% of an even share | 9, 19 |
| A higher priority, with the report's weight at a sixteenth | 8, 15 |
| and its starts not yielding | 9, 5 |
| No report, one run | 0 |

What is left is lost in the ramp, while replicas start on full cores. The checkout also overshoots, to 10 instances where 2 would do.

**The weights were removed.** By themselves they gained nothing beyond the noise here, and in [`shop-16`](../measurements/shop-on-one-machine.md) they multiplied the loss by 3.5 or more without saving the checkout.

## Links

A function leaves half of the link slots to higher priorities; no scenario was short enough of them to measure that. Holding back a lower priority's spare copies while a higher one's ran
(69d86f00, removed in 51a0d3a1) lost: in a simulated `shop-32` the checkout lost 9.5% for 7.2%, and another function 1.0% for 0.05%.

## Wrong guesses

- **That a site's part of a minimum could follow its floor.** The floor follows demand, which follows the allotment. A minimum and a higher priority passed one place to and fro 20 times a second.
- **That the planner alone could guard a minimum.** It dipped in one of 90 random runs. The node now ignores a cap on instances that it keeps for one.
- **That keeping room keeps memory.** Instances that had ended for an image's sake started again before it came: 146 ends for 76.
- **That a node's refusal should drop a claim.** It may be refusing for want of the very memory that the claim would clear.
