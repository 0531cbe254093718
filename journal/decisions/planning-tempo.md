# How often a planner plans

**Problem.** After [packing](planning-messages.md), a planner's cost was its count of messages and of decisions. Both were fixed at 40 a second for every node that had changed
within a second, and in a ramp all have. A planner of 136 real nodes took half a core at three requests a second on each, and with 16 busy functions its decisions alone took most of one.
It does that on a node that also serves buyers.

**The least.** A message costs about 30 µs in system calls, TLS and wake-ups, and up to twice that in a crowded virtual machine. A function in it costs 2 µs, and a decision for one function of one node 8.
So 136 nodes at 25 ms cannot go below a third of a core, whatever the code does. Only fewer rounds can.

## Design

- **Periods follow a round's cost** (`plan/agent/tempo.go`). Every node works them out from the size of its site and the count of busy functions, so nothing new is sent.
  Messages get 9% of a core, a site's decisions 16%, and the lead 30% for both, up to a period of 200 ms. A site of 20 with 16 functions, and a fleet of 200 sites with one, keep the periods that they had.
- **What answers a spike does not wait.** A node forks for its own queue unasked. It reports a change within a third of its period, and a first request or a new image at once. The planner steps as often as
  its decisions allow, and sends an order with news in that step.
- **A node with steady traffic** reports up to three times less often again, unless its own rate surges.
- **A scale-out's witnesses are the sites that follow its own.** They were the lead and the first two sites, for every site's scale-outs. A lead whose period has had to grow is no witness.
- **The writer of `plan/pack` compares bytes,** where it went through `reflect.Value` for each field.

| Nodes or sites, and busy functions | Messages while changing; steady, ms | Steps, ms |
|---|---|---|
| A site of 20, with 16 | 25; 25 | 25 |
| A site of 136, with 1 | 100; 200 | 25 |
| A site of 136, with 16 | 175; 200 | 100 |
| A site of 400, with 16 | 200; 200 | 200 |
| 200 sites, with 1 | 50 | 50 |
| 200 sites, with 16 | 175 | 175 |

## Results

`BenchmarkLargeSite` with 136 real nodes on ten cores of a busy shared machine, one run each. The figures are the whole process's. About 3 points are what any node takes, and 5 are the relay of its etcd voter.

| | Three requests a second at each node, % of a core | Each request wakes its node | It sends, kB/s | A buyer's p99 there; at a member, ms |
|---|---|---|---|---|
| Before | 50.7 | 87.7 | 172 | 12.0; 8.2 |
| 75 ms for all nodes, and the new writer | 42.4 | 51.0 | 141 | 8.6; 7.5 |
| As shipped | 25.8 | 36.9 | 52 | 22.3; 8.1 |

**So a fifth of a core is missed on this machine:** planning alone takes about 18% when steady and 29% when every node keeps changing. The p99 is of a thousand requests, and does not follow the load.

In the simulator, with one seed each and the first of those designs:

| | Lost, % | p99; p99.9, ms | The busiest planner, % of a core |
|---|---|---|---|
| `full/sale-800 --standby on` | 0 → 0 | 7.25; 9.82 → 7.3; 9.89 | 37 → 20 |
| `full/sale-800` | 0 → 0 | 10.6; 32.4 → 10.7; 32.2 | 38 → 23 |
| `hard/step-16` | 0 → 0 | 33; 74.7 → 31.8; 77.4 | 1 → 1 |
| `shop-32 --standby on` | 0.101 → 0.104 | 17.1; 24.1 → 18.5; 32.5 | 9 → 9 |

As shipped, a site of 136 took a step from 3,600 to 81,000 requests a second in 0.3 s, on three seeds. Nothing was lost before or after.

| | p99 before, ms | After | The planner before, % of a core | After |
|---|---|---|---|---|
| With standby copies | 12.6, 12.0, 12.3 | 13.4, 13.2, 13.1 | 36 to 38 | 15 |
| Without | 45.9, 39.4, 67.0 | 43.1, 40.5, 44.1 | 42 to 44 | 19 to 20 |

`shop-32` lost 0.104% before and 0.101% after. `full/sale-800 --standby on` lost nothing, with a p99 of 7.8 ms, a p99.9 of 14.4 and a planner at 17%. `onsale-800` lost nothing, with a p99 of 32.5 ms for 29.9.
Those two also have an hour's other changes to routing and rights, so the longer tails are not attributed. `BenchmarkRound` gave 26% of a core for 136 nodes with 16 functions, where it had been 80, and 24% for the lead of 200 sites with 16 at 150 ms, where it had been 48.
The network adds 7 and 11 points to those.

**`shop-4000` has not been run to its end.** A twentieth of it took 95 s of processor time, and its busiest planner 23% of a core. That was before the fix below, as was
a try of the whole, which had 14 GB and was still setting up after five minutes. With 200 sites of two nodes, the lead takes 29% at 175 ms, and took 37% at 150 ms as every site's witness.
Those runs lost 3.0% and 1.8%, on different builds. **What so long a period costs a fleet that lives on spill is not known.**

## Found on the way

**Rights went to and fro at rest, for ever.** A planner took heat for old 150 ms after it came, and then went by the node's `Limit` for its room. An idle node reports every 500 ms. Where the two differed, a holder gave
away seven rights, was stirred by that, seemed to have room again and got them back, every 1.6 s. Heat now counts as fresh for as long as its report does. The set-up of a simulated shop, which had always run out of patience, comes to rest.

## Not built

- **A second processor for the planner.** Requests take more processor time on several. A turn is about 3 ms at 136 nodes with one function, and 25 with 16, which buyers at that node may wait for.
- **Planners on nodes that are no voters.** The order of succession must be the same in two versions during an upgrade.
- **A tree of planners within a site.** It would halve nothing in all, and add a period to every reaction.

## Wrong guesses

- That decisions could be made much cheaper. Their profile is flat, and a third of it is allocation and its collection.
- Stepping at half the nodes' period saved 3 points, but made news wait, which `TestNewsReachesASteadyNodeAtOnce` forbids.
