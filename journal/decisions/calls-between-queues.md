# Where a chain's time goes, and calls between full nodes

**Problem.** A checkout took 120 to 214 ms for 72 of work on machines, and its lanes ran out. `hard/shop-stranded-16` lost 4 to 10% on ten cores.
We had the nodes add up, for each function and second, the time that requests spent queued, at an instance, and away on a hop. That code was not kept.

## Link by link

Means in ms, some seconds after the busiest site's death. A link's time includes those below it. Machines are 32 of eight cores, whose hosts withheld 14% of the time; half of the nodes' figures were fetched.

| | `shop-32`: the work | Measured | Not gathered | `shop-stranded-16`: the work | Measured |
|---|---|---|---|---|---|
| The checkout's hold | 72 | 100 | 115 | 88 | 132 |
| `pricing` | 6 | 16 | 22 | 10 | **41** |
| Of that, `rates` | 2 | 8.5 | 9 | 2 | 2.8 |
| `seats` | 8 | 12 | 13 | 10 | 15 |
| `fraud` | 15 | 19 | 23 | 17 | 19 |
| The rest: its own work, the payment, and making the calls | 43 | 53 | 57 | 51 | 57 |
| The buyer's wait for a lane | 0 | 4 to 17 | 40 to 55 | 0 | 7 |

**On machines no one link is at fault.** A hop takes 5 to 8 ms there, and about half of the calls take one. By subtraction, a call or a payment costs the Java server and its relay 2.5 ms.
With the chain gathered, about three quarters of the late checkouts came between the start of the ramp and the death.

**On ten cores it is one queue.** A call waited 30 ms for `pricing`, whose eleven instances were about 90% busy. As one pool they would make it wait a few.
But they are pools of one or two, and only 5% of the calls left theirs.

## The cause

[A full node forwards only for a third of its wait](fewer-hops.md), and takes its peers' queues to stand too. That is right for buyers, who keep coming to every node. Calls do not.
They come from a fixed number of lanes, so those that wait here are missing at an instance elsewhere.

**Decision.** Both rules now leave calls alone ("route: a call leaves a full node for any shorter wait").

| Checkouts lost, %; simulated, the mean of four seeds | A machine for each node | The same, at a speed of 0.6 | Ten cores at 1.1 | `shop-many-lanes-16`, at 0.6 |
|---|---|---|---|---|
| Before | 1.8 | 8.6 | 2.5 | 8.5 |
| Any shorter wait will do | | 7.9 | | |
| Quotes drain in real time | | 8.4 | | |
| **Both** | | **7.7** | **1.5** | **8.0** |
| And calls pay no [toll](routing.md) | 0.7 | 8.1 | 1.7 | 8.0 |
| And four more peers are looked at | 0.8 | | | |

With real processes on ten cores, two of which other work shared, two seeds lost 10.9 and 6.4% for 13.4 and 14.2%. A further run with neither rule changed lost 15.4%. The lower figure had twelve rights of `pricing` survive.
**That misses 6%.** Eleven instances that each take 11.5 to 12.5 ms can serve 880 to 960 of the 960 a second.

**No gain is shown on machines.** On one seed, `shop-32` lost 4.9% with the change and 4.3% at b921ba2e, and its checkouts 45 and 38%. The hosts withheld a quarter of the time in both, and other commits lie between them.
Simulated with such machines' costs, its checkouts lost 0.47% for 0.50% on two seeds, and 1.0% for 1.4% on one with the machines slowed unevenly.

The crawl of `hard/shared-callee-8` lost 71.4% with and without the change, on 30 simulated seeds. It has a second state, in which its own lanes fill and its door refuses.
That came once in those 30 without the change, and never with it. But on one commit it came in `TestTooMuchLoadCostsOnlyTheExcess`, which failed at 74.9% for 74. We did not find what tips it.

## Tried, with no gain

| | |
|---|---|
| Short turns on a core for the node's threads, which a call passes four times | In turn within one run, a checkout in Java held its lane for 117 and 118 ms at turns of 0.1 and 0.4 ms, for 122. In Go it was 132 and 127 for 133. But Go instances were then [woken later](several-followers.md) |
| Letting a buyer go to a far site's free lane whenever the round trip fits | Simulated, 3.7 and 3.8% for 3.75% |
| A caller spills at its full capacity, not at 75% | Simulated, 3.8% |
