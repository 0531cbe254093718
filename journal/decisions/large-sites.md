# The start of a large site, and what the fleet reads

**Problem.** On ten cores, a site of 400 took 73 s to start and then held 85,000 idle sockets. Sites of 100 and 200 held 4,400 and 31,000. The guess was the search for a planner.

**How we knew.** A build that logs every dial started 100 nodes on three cores. Each dial is a TLS handshake, so on crowded cores they are most of the work, and each kind feeds on the delay that it causes.

| 100 nodes; each row adds to the last | Mesh dials | Polls for the catalog | Tries at etcd | Start, s |
|---|---|---|---|---|
| Before | 10,658 | 3,977 | 1,501 | 16.3 |
| Far ranks wait, and polls begin with a sample | 8,386 | 883 | 1,386 | 12.6 |
| A new node waits for the planner, until it has heard it; beside a build | 6,080 | 2,976 | 1,949 | 16.3 |
| It waits also after that, and rests between tries at etcd | 2,344; 1,414 | 1,031; 2,626 | 661; 534 | 8.7; 8.2 |

| `BenchmarkLargeSite`, on three cores of a busy machine | Start, s | A node's processor time for it, ms | Its sockets at rest |
|---|---|---|---|
| 100 nodes, c03f4e22 | 14.4, 18.0 | 240, 344 | 60, 77 |
| 100 nodes, now | 13.0, 20.9 | 169, 168 | 8.5 |
| 136 nodes, c03f4e22 | 38.0 | 615 | 126 |
| 136 nodes, now | 23.5 | 321 | 8.4 |

So idle sockets now grow linearly, and a start takes half the work. **Its time still varies widely, and its work still grows faster than the site.**
The slow start of 20.9 s took no more work, so it waited: for an election, or in the new rests.

The causes:


- **The search** (`plan/follow`). The planner's first answer is late, since all dial it at once. After 50 ms a member probes 4 candidates, then 32, then 256. Nodes that are content do not answer, so
  the search runs to its end, the member becomes a planner, and calls on everyone.
- **The poll for the catalog** (`catalog/peers.go`). A node that etcd has not answered in a second asks every member that it can learn of for a copy.
- **The tries at etcd.** While the voters have no leader, each node tries about seven times a second. Raft's own messages pass through the same processes, and in one run there was no lasting leader for 11 s.
- **Route tables.** Under load every node dialled every peer: see [planning-messages](planning-messages.md).
- **Nothing closed a connection.**

## Design

- In a site of more than 32, a node that has just started gives the planner up to 1.5 s. One far down the list waits 10 ms for each place before it widens a search. That costs nothing
  while any of the first 32 lives, since a new planner calls on all the rest. If those all die together, the first survivor waits by its own place.
- A poll of more than 24 first asks twelve. It ends there if under a quarter answer, or if one that has etcd does not know the node. It still needs half of the fleet to succeed.
- A node that has yet to join rests between its tries at etcd for four to eight times as long as they take, up to 4 s.
- A connection within a site is closed after 15 s in which neither end has had a use for it. That loses no call, since a peer makes none after 2 s of silence until a ping is answered.
  Connections between sites stay: they are few, and a handshake across the world could make a site pass for unreachable. The simulator does not close them.

## 400 nodes

On ten cores of a busy machine, `forktree up` took 87 s, against a goal of 20, and 819 s of processor time. At rest the site then held 3,706 sockets, or 9 for each node, and took 4.7 cores.

281 nodes served within 17 s. Then etcd, which is three processes among 400 on the same cores, lost its leader, and the catalog advanced by 35 revisions in a minute. Nodes left their servers 1,009 times,
caught up from each other 3,149 times, and named a new planner or lead 5,831 times. **So the start collapses once the voters are starved, and that is not mended.** Voters on machines of their own were not tried at this size.

Three plain savings are kept, though no run could tell their gain from the noise: 136 nodes started in 13, 19 and 25 s, the last with them. `up` asks each node for the members less often as there are more.
A stand-in planner calls only on the nodes that would follow it. And a new site with no function gives its first planner ten times as long.

Two more are not kept. One had a node that remembers nothing wait 4 s before it polls its peers, since such polls were about a fifth of the work for 60 nodes; it was in the run above. The other had `up` start nodes in waves of 32.
Its one run, on cores that other work filled, had not ended after 100 s.

## Reads of the whole fleet

| When | It was | It is |
|---|---|---|
| Fencing, while rights are needed | The whole ledger every 200 ms | The suspects' parcels; the whole ledger at most every 2 s, and only while they do not explain what is missing |
| A deploy waits | Every node's counters and images of all functions | Those of the one function. Every node is still asked, and lists all its instances, but no more than 2,000 nodes a second |
| A node starts | All members' records, twice | Their names, and then the records once for its view |
| At rest | 2.5 reads a second from each node | The same up to 800 nodes, and 2,000 a second in all beyond. So at 4,000 a frozen voter is left up to 2 s later |

None of those was timed. Two are left. A publish sends its whole record to every node, which is how a watch works. And every node sorts the fleet when members change, once for a burst of changes.

## Wrong guesses

- That `peers.json` was rewritten for every member that joins. Changes come in bursts, and there were four writes for each node.
- That slowing the far ranks' search would be enough. The first 32 still became planners by mistake, and each dialled all the others.
