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

A twentieth of `shop-4000` took 95 s of processor time, and its busiest planner 23% of a core. With 200 sites of two nodes, the lead takes 29% at 175 ms, and took 37% at 150 ms as every site's witness.
Those runs lost 3.0% and 1.8%, on different builds. What so long a period costs was not measured by itself.

## 4,000 nodes

`shop-4000` as it stands, on c42c01a0 and its own seed, once. It took about 2,100 s of processor time and 14 GB. It lost 0.081% of all buyers and 0.57% of checkouts, whose p99 was 229 ms.
Two of 21,315 scale-outs failed, and every promise was kept. The report names only the busiest node and the median; the middle row was read from the process with a debugger.

| | Planning, % of a core |
|---|---|
| The lead | 30.0 |
| The busiest site's planner; the hundredth | 23.3; 21.8 |
| The median node | 0.5 |

**So no planner takes half a core.** That is the simulator's count of messages and decisions at the prices above, which are also those that the periods are worked out from. It shows that news
adds little to the budget, and not that the prices are right. The lead is the last node of a site and so plans no site. If it had to, the two would come to 53%.
Four sites of 20 and 196 of two, with the load and quotas in proportion, gave 29% for 305 s of processor time, but lost 5.8%: it stands in for the planners' cost alone.

**The ledger is full, though little is lost by it here.** The model lets etcd's leader commit 5,000 transactions a second. Rights moved in 25,011 in the five scored seconds, and from second 3.4 on a gift waited 2.4 to 3.0 s for its turn.
The smaller fleet made 10,631. The set-up, in which each quota leaves its publisher, made 136,000 parcels and took 13.1 simulated seconds for the smaller fleet's 4.7.
Nothing bounds the fleet's gifts by what the ledger can take. [One gift for all of a node's functions](planning-messages.md#not-built) saved 12 to 30% at smaller sizes, and would be the first thing to try again.

The simulation had not been stuck. It is long, and its profile is flat:

| | Simulated, s | Processor time, s | Of that |
|---|---|---|---|
| Set-up | 13.1 | 515 | Nodes' turns 88%: planners' steps 27, obeying orders 24, reading messages 16, observing 11 |
| The load | 6 | 1,070 | From second 2.4 to 4.2: nodes' turns 37%, requests 38%, copies about 10% |
| Until the last scale-out has ended | 6 or more | About 500 | |

Early in the set-up 2.4 GB were live, and the collector lets that grow fivefold. Two fifths of that were the streams' tables of names, since the set-up's holds name 3,000 nodes and go whole to every node.

A tenth of the set-up was a router asking whether every site of a new table answers, where it needs to know of two. "plan: a node does less for each order that it hears" stopped there, and saved some allocations and look-ups.
On six seeds the reports were the same to the byte, and so was the processor time within its noise: with 200 sites, 52.1, 57.8 and 49.3 s before and 54.7, 52.1 and 53.6 after. The tenth is probably cache misses,
which the next look at the same peers then takes. "plan: take back the savings for each order, which gained nothing" removed it.

## 136 nodes again

`BenchmarkLargeSite` gave 14.5% when steady and 14.7% while each request wakes its node, and then 18.1% and 24.5% with the savings that were taken back. **Neither run counts.** The twelve cores were full of other work, a buyer's p99 was 50 to 95 ms, and
[nodes that are late plan less often](starved-fleet.md). The planner also sent twice the bytes of the run above, so it was not doing the same work. The figure stays 26% and 37%.

Cheaper decisions would not close that gap. Replayed alone, that planner's steady second is 1,359 messages and 680 decisions, and its agent and codec take 1.7% of a core. In the second run's profile, of only 91 samples,
the planning loop was a third of the process, system calls a quarter, the scheduler an eighth and the voter's relay a tenth. What is left to try is fewer messages, or a planner that is no voter.

## A starved planner

Planners are chosen by name, however slow their machines. In [one run at full size](../measurements/full-size-0.4.md) a whole site's answers were late, and its planner was a suspect.
The simulator could not have shown that: it let a node with a twentieth of a core plan for 18% of one. A turn now takes as much longer as the machine has less than a core. That still gives planning all of the ration.

Sites of 136 and 24 took `full/sale-800`'s ramp to 180,000 requests a second, with standby copies, and 85% entered at the first. One node was starved before the ramp. Seeds 7811 to 7813:

| Starved | Cores | Lost, % | p99, ms | Lost before the model's fix, % |
|---|---|---|---|---|
| None | | 0, 0, 0 | 8.2, 8.2, 8.3 | the same model |
| Any node | 0.05 | 0.002, 0, 0.014 | 8.4, 8.3, 8.6 | the same |
| The planner | 0.25 | 0, 0, 0 | 8.7, 8.5, 8.7 | the same |
| | 0.1 | 0.023, 0.024, 0.026 | 14.6, 14.1, 13.4 | |
| | 0.05 | 0.026, 0.027, 0.039 | 12.3, 13.2, 13.4 | 0.021, 0.020, 0.026 |

So a starved planner costs its site about 5 ms at the p99 and 0.03% of its buyers, which does not explain answers after 250 ms all over a site. The succession stays as it is.
Not tried: a host that stalls for hundreds of milliseconds at a time, a sale that needs copies, and many functions.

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
