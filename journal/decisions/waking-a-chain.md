# Waking a quiet chain

**Problem.** `hard/chain-wake-12` takes five functions from no instances to 100 requests a second, and loses 4% on ten cores, all in the first second.

**Decision** (ce0f3d8b). When buyers wait for a caller's first instance in a site, all that it can reach start one there. A callee that is listed and never called
costs one instance for its `idle`.

The five first starts now begin within 3 ms, where they took 44. That saves a start for each link, which matters most for replicas. **It does not meet the goal of 1%.**
On six busy cores the runs lost 12.4 and 6.0% with it, and 12.2% without; c03f4e22 lost 19%.

## What is left

**Samples wait for each other.** A clone's sample calls the next link, which must first pass its own. With links of 10 ms the top is ready after
10 + 20 + 30 + 40 + 50 ms, and the first buyer needs 50 more. That is 200 of the 250 ms before any fork or hop.

**Starts breed starts.** Two checkouts' samples brought five starts of the next link, and those seven of the one below. Over 100 instances start for a load that keeps 15 busy,
and their samples hold the lanes that the first ones wait for.

These were tried in the simulator, with samples that make calls, which it otherwise leaves out. Each is the mean of six seeds, in per cent.

| | A machine for each node | Six shared cores |
|---|---|---|
| Before | 0.9 | 6.4 |
| **Wake all at once** | 0.6 | 6.2 |
| Samples' calls are no demand | 0.9 | 6.7 |
| They go behind buyers' calls | 0.8 | 6.4 |
| They start no instance beyond the first | 1.1 | 7.1 |
| No forecast from callers | 0.9 | 6.6 |
| One start at a time for a function, until the node has an instance | 0.9 | 5.8 |
| One start at a time, always | 0.9 | 3.6 |

Only the last helps much, and it would slow every ramp. We had guessed that the order of the starts was the cause.

## One real start, step by step

On ten cores, in a run that lost 4.2%. Times are ms from the first buyer, who started the first checkout.

| | The last link | The fourth | The third | The second | The checkout |
|---|---|---|---|---|---|
| Its first start | 15 | 12 | 12 | 6 | 0 |
| Ready | 31 | 52 | 91 | 138 | 202 |
| Ready, if forks, plans and hops took no time | 10 | 30 | 60 | 100 | 150 |

The first buyer is answered 55 ms later, and so is just late. Twenty more wait by then, and each instance takes 60 to 80 ms for one. Even the last row leaves a first wave only 50 ms,
so 1% needs an instance that serves before it has passed its sample, or one that never stopped. The contract for clones rules out the first. The second is what `min` is for.
