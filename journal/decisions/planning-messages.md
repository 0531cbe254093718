# Planning messages

**Problem.** Every message restated everything about every active function, with the names of its fields, and each order repeated the site's whole route table.
On 800 real nodes the planner of a site of 136 sent 220 Mbit/s and took 71% of a core, even before the ramp. A replay put the lead of 200 sites at 53 ms for a round of 50.
The simulator saw none of it, since it assumed 370 bytes for each function.

**The measure.** `go test ./internal/plan/agent -run xxx -bench Round` runs real agents and codecs on toy nodes whose every figure is noisy, and then replays the busiest node's turns alone.
For 136 nodes it gave 729 kB a round, which is 233 Mbit/s, so it agrees with the machines. It leaves out the network's share, which `BenchmarkLargeSite` in `test/cost` has.

**The least.** A report must bring about ten numbers that have changed, and an order the weights that have. At two bytes each and ten for the header, that is 30 bytes
up and 60 down for a function, or 8 kB a round from a planner of 136 nodes. On the wire the headers of the mesh, TLS and TCP add about 100 bytes to each message, which is more.
So below some 150 bytes a message, only fewer messages help.

## Design

- **A message is packed as its difference from the last on its link** (`plan/pack`). That is done by reflection, for any plain type. A field that has not changed takes no byte, so nobody
  declares which fields are slow, and a new one needs no code. A name is spelled once in a stream and then goes by number. Nothing is rounded, so planners see what they saw before.
- **A gap ends the stream.** The receiver names it, and the sender at once sends its last message whole, which cannot have been read. A repeat is dropped. A restart is a gap.
- **CBOR stays, for nodes that differ.** Each payload bears a hash of the fields' names and kinds, and nodes pack only towards one that has shown the same. An older node shows none.
  So no version needs to know another's layout, and a rollback needs no step. During an upgrade those links cost what they did, less the long tables.
- **A node is offered 24 peers** (`plan/site/peers.go`), those around its place in a ring that the names fix. Packing alone left the square: every weight changes in every round, in every table.
  A node with many requests gets more, and the next four with a free lane are added, since slow requests are routed by those. Sites of up to 24 have the table that they had.
  Weights keep five bits, so that most rounds leave them as they were.
- **In a large site, messages that bring only drift are rarer** (`plan/agent/pace.go`): 25 ms more for each 48 nodes, up to 100. A node that has changed in the last second keeps 25 ms,
  and an order that asks for anything new goes at once. [planning-tempo](planning-tempo.md) has since replaced those periods.
- **Notes are decoded on the planning loop,** and no longer on the mesh's reader, ahead of buyers' replies.
- **The simulator uses the real codec,** for a tenth more of its time. So its sizes are real, and each of its fault schedules also tries the repair of streams.

## Results

`BenchmarkRound`, one run each on a shared AMD EPYC. A round is 25 ms in a site and 50 at the lead. "Before" is CBOR with whole tables, timed amid the whole toy fleet on three cores.
"After" is the replay on one core, with its garbage collection, so the times compare only roughly.

| | Functions | Before: kB sent; ms | After: kB sent; received | Codec, ms | Decisions, ms | % of a core |
|---|---|---|---|---|---|---|
| A site of 20 | 1 | 21; 0.27 | 2.7; 2.0 | 0.14 | 0.13 | 1 |
| | 16 | 312; 3.6 | 39; 19 | 1.5 | 1.8 | 13 |
| A site of 136 | 1 | 729; 3.2 | 7.9; 5.0 | 0.39 | 0.33 | 3 |
| | 16 | 11,467; 36 | 126; 53 | 6.4 | 13.6 | 80 |
| A site of 400 | 1 | | 16; 10 | 0.51 | 0.46 | 4 |
| | 16 | | 262; 109 | 10 | 40 | 200 |
| The lead of 40 sites | 1 | 60; 0.86 | 2.6; 4.4 | 0.23 | 0.25 | 1 |
| | 16 | 876; 7.7 | 25; 47 | 1.9 | 2.9 | 10 |
| The lead of 200 | 1 | | 12; 19 | 0.86 | 1.2 | 4 |
| | 16 | 53 ms, by another replay | 123; 215 | 8.5 | 15.4 | 48; 41 on three cores |

Without the rarer drift, 136 nodes with one function took 22 kB, and with packing alone 235. **A large site with many busy functions is still too much for one core,** and now for its decisions.
Comparing each order with the last, by reflection, probably costs there what the rarer messages save. The lead of 200 sites also handles 8,000 messages a second, which the table leaves out: 10 to 25% of a core more.

`BenchmarkLargeSite`, with 100 real nodes on three cores, which they fill. The planner's node is also a voter of etcd.

| Requests a second at each node | | Planner, % of a core | It sends, kB/s | Sockets for each node |
|---|---|---|---|---|
| 3 | c03f4e22 | 27.7 | 2,231 | 117 |
| 3 | Now | 19.6 | 116 | 28 |
| 2, so that each follows a quiet spell and wakes its node | c03f4e22 | 29.1 | 2,280 | 109 |
| 2 | Now | 28.2 | 139 | 27 |

With 136 nodes the three cores gave way in both versions, and the planner's figures are of no use. **So a fifth of a core at 136 nodes is not shown, and at this cost for each message it is missed.**

Decisions: the text scenarios did not change. In the simulator, sites of 136, 60 and 20 nodes took a ramp to 243,000 requests a second with no standby copies:

| Seeds 7201 to 7203 | Lost | p99, ms | Lazy forks | The busiest planner, % of a core |
|---|---|---|---|---|
| All peers | 0, 0, 0 | 10.7, 11.4, 14.6 | 282, 318, 285 | 43, 44, 44 |
| 24 peers | 0, 0, 0 | 12.4, 13.5, 12.4 | 297, 286, 330 | 43, 43, 44 |
| And rarer drift | 0, 0, 0 | 12.7, 13.5, 12.4 | 275, 326, 334 | 37, 38, 37 |

`full/site-lost-800` lost 0.0061% before and 0.0060% with packing and 24 peers, on one seed. The last column is the simulator's 30 µs a message: **in a ramp nearly every node keeps changing,
so the rarer drift saves little there.**

## Not built

- **A fast and a slow message of each kind,** with the fields divided by hand. It would have been about 180 fields to place, again for each new one, and a planner would have had to join two halves
  that may be of different ages. The difference finds the same division at run time.
- **Differences between encoded bytes,** which cannot go wrong if somebody changes a message that was sent. Every list of names would be written and read in every round: about 250,000 names at the lead.
  Instead a test in the simulator checks that no message changes, and a stream begins anew every 256 messages.
- **Numbers for nodes that the whole fleet agrees on.** Members differ while one joins, and numbers by link need no agreement.
- **One gift of rights for all of a node's functions.** In the simulator, the gifts that one node was ordered in one turn would have made 666 transactions for 846 in `shop-32`, 964 for 1,180 in `five-sales-16`,
  and 3,445 for 3,926 in the first part of `full/shop-200`. With the planners' rebalancing moved onto a common beat it was 597, 968 and 2,720, with other decisions. A sale of one function gains nothing.
  That is too little for a second way to write to the ledger. Fewer moves would gain more.

## Wrong guesses

- **That the bytes were the cost.** With a sixteenth of them, a real planner of 100 nodes went from 29% of a core to 27%. A message costs about 30 µs in system calls, TLS and waking a goroutine,
  and the codec is under 5 of those. That is why the drift was spaced out.
- Packing by itself cut a large site's bytes to a third, and took no less time than CBOR.
- A node's share of the peers first went by its share of the site's requests. At a light load any node has all of them for a moment, and so dialled everyone. It now goes by what the site can carry.
- The first benchmark timed the lead among 4,000 other agents, and gave it 82 ms a round. Most of that was the others' garbage and cold caches.
