# Buyers who queue

**Problem.** The lab and `rehearse` sent single requests, with no cookies. Neither could say whether a [waiting room](waiting-room.md) keeps order, keeps buyers in, or wastes capacity.

One pure buyer, in `telemetry/purchase`, now serves both, and the crossing test too. It keeps cookies, obeys `Retry-After`, and sends a failed step again.

## The score

| Figure | How | Why |
|---|---|---|
| Order | Of all pairs who came over a second apart, those admitted in that order. Also only the pairs one to two seconds apart | A long queue flatters the first, since most pairs are far apart |
| Refused once in | Buyers with any 429 after the function's first answer | Errors and broken connections are counted apart, since a dead site's are no fault of the room's |
| Capacity used | Answers over quota × lanes / service time, in the seconds in which a second's worth of buyers waited. With nodes down, over the room of the others, if that is less | Counting the instances that ran would reward a room that starves them until they are retired |

`queue-16` has a quota equal to its room, so that the survivors' capacity is known: 2,000 requests a second, and 1,500 after the kill.

## Measured

Real processes on one machine, one run each. The busiest site dies during the arrivals, except in the last row.

| Run | In order, % | Neighbours, % | Refused once in | Capacity, % |
|---|---|---|---|---|
| 16 nodes, 49,416 buyers, ten cores. **Not valid:** its one generator fell 49 ms behind | 99.99 | 99.94 | 0 | 91.7 |
| The same on another seed, with three generators, 50,004 buyers, and the cores 56% busy | 99.99 | 99.96 | 0 | 91.2 |
| 8 nodes, 7,979 buyers, two cores at 86% | 99.90 | 99.62 | 0 | 88.0 |
| The same with affinity, and no kill | 99.99 | 99.95 | 0 | 87.6 |

The second run lost 5.4% of its buyers: 1,406 had a request or a poll open at the dead site, and 1,292 a step over 250 ms. All of them bought.
A buyer asked 13 to 17 times. Most of the unused capacity lay in the 15 s after the room closed. In the last run 26 buyers changed instance.
Polls outnumber purchases, so a long queue now gets a generator for each 6,000 a second.

## What the crossing found

`test/affinity/crossing_test.go` sells to a crowd of 300 with both features on, through a release, a split, a drain, a kill, a pause, a higher priority, a rehearsal and a new join token, in a seeded order.
The checker judges its six promises. The test adds that nobody who is in waits again, or is refused without a fault, and that no buyer changes revision in the split or leaves an instance that goes on serving.

Its first run refused 35 buyers who were in, after holding each for 10 s. A split of 50% at a full quota had taken half of the instances from the revision that everyone was bound to.
New buyers still had their turns at the other half, and queued there as equals. Now a bound request goes before a new buyer's. Reading that path showed a second flaw: a held
request kept the bond that its first try had loosened, and so never asked for its own instance again. With both mended, seeds 1 to 3 refused none, and had 97.4 to 98.6% in order.
