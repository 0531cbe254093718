# Idle functions

**Problem.** One function with traffic put all the others on the 25 ms period. On 20 nodes, 100 idle functions took 137% of a core on the planner, which sent 20 MB a second.
Every message listed every function, a planner's step cost functions² × nodes, and each revision had a goroutine on each holder, which probed once a second.

**Roofline.** A function that does not change needs no byte and no step, so the floor is one function alone. Two things keep us above it. Waits run out with no message,
and room and memory are shared, so every function's entry drifts when another scales. Both need a visit now and then, and a fixed number of visits a second bounds the cost.

## Design

- **Messages carry changes** (`plan/delta`). Active entries are in every message, so their loss needs no repair. An idle entry is sent once and moves the table's version.
  A receiver with another version asks for the whole table. That one rule covers loss, reordering, restarts and new planners.
- **Each role has an agenda** (`plan/agenda`). The planners' loops are as they were: the agent hands them the active functions, and at most 32 idle ones.
  An idle function comes up when it changes, and then at doubling gaps, down to 50 visits a second for all together.
- **Drift is not news** (`plan/idle.go`). Otherwise one spike, which changes every node's free room, would have all functions planned.
- **Activity goes up and wakefulness comes down,** and never the reverse, or a function would keep itself awake.
- **Idle functions wait a second** for a silent node or site, and the lead waits until a new planner has come to them.
- **One inventory for each peer** replaces the probes. A keeper runs only while its snapshot needs attention.

Two designs were rejected by arithmetic, and not built. Repeating each change until it is acknowledged would send a new planner about 5 MB at every period.
Planning all idle functions at the idle period would stall the busy one for about 100 ms, twice a second.

## Results

`go test ./test/cost -run xxx -bench IdleFunctions -benchtime 1x`: 20 nodes in one site, as processes on a quiet 32-core AMD EPYC. The busy function has 50 requests a second
for the CPU figures, and then a spike to 4,500. Idle functions are tiny WebAssembly modules. One run each, beginning 15 s after the last deploy, while standby copies are still being made.

| Beside the busy function | Planner, % of a core | Member | At rest: planner / member | Planner sends, kB/s | Spike lost | Deploys/s | `status`, s |
|---|---|---|---|---|---|---|---|
| Nothing | 12.3 | 2.1 | 4.0 / 1.5 | 312 | 0 | | 0.04 |
| 100 clones, at 52c1c829 | 137 | 13.6 | 12.0 / 3.1 | 19,766 | 0 | 37 | 0.07 |
| 1,000 clones, before the last cuts | 18.1 | 7.3 | 10.0 / 5.3 | 341 | 0 | 33 | 0.37 |
| 1,000 clones | 20.9 | 4.8 | 7.3 / 3.6 | 404 | 0 | 54 | 0.39 |
| 1,000 replicas, with an instance each | 20.9 | 5.5 | 16.7 / 5.6 | 388 | 0 | 58 | 0.40 |
| The same on 12 cores of a Xeon, with a spike to 2,000 | 20.6 | 7.0 | 20.5 / 6.7 | 313 | 0 | 18 | 0.73 |

**The planner misses its target of 20% by a point.** Members meet theirs of 8%. Twelve of the planner's points are the one busy function's, on 20 nodes.
Why it rose from 18.1 was not traced: other work had landed in between, and each figure is one run. The replicas' nodes were still reporting at the busy period during the time "at rest".

In the last three runs the planner was then killed under half the peak. The other nodes' buyers lost nothing, and about one change of role was logged for each node.
The first requests to 40 idle functions were all answered, within 37 ms.

The last cuts were made together: a node's own inventory is shared by its peers, rounds are slower with very many functions, and three loops of each turn no longer go through all of them.

### Each change

Four nodes and 200 idle clones, on a shared and loaded machine, one run each. Each row adds to the one above.

| | Planner, % | Member, % | Member at rest, % | Planner sends, kB/s | Member's memory, MB | Deploys/s |
|---|---|---|---|---|---|---|
| Before (dabf826d) | 94 | 55 | 15.5 | 3,714 | 56 | 8 |
| Changes and agendas (20fd8c75) | 47 | 47 | 17.4 | 144 | 68 | 15 |
| Inventories, and a status of one function (06c5207d) | 40 | 37 | 4.2 | 85 | 38 | 21 |
| The node's loop visits only what is awake (baf04468, with the commits between) | 9.4 | 5.7 | 2.9 | 74 | 36 | 32 |

One search for standby copies among 1,000 functions on 20 nodes took 2.2 s, and takes 4 ms (`BenchmarkImprove`).

## What went wrong

- The planner looked like the whole problem. For members it was under a fifth: most was the node's own loop, and at rest the probes.
- **Deploys starved each other.** A new function under a domain, or one with hosts or secrets, was committed only if no command at all had come since it read the catalog.
  Of 60 deploys at once, two failed after 15 s. They now depend on two keys, which only a new host or a deleted secret rewrites.
- A command's ping listed every function, and a deploy polled every node's whole status.
- Extra steps at the idle period put a site's report off until the lead gave the site up. That is now prevented when there are more than four functions.
  With fewer, the same rule changed the recorded scenarios, and spread a new function's rights more slowly, so it is left out there.
- In the toy fleet, a change of planner started idle replicas in other sites, until idle functions were made to wait.
- Sending a plan whenever it differed sent all of them again and again, since each has the fleet's free room. Doors, which are drawn at random, did the same to summaries.

## Left

In the planner's profile at 18.1%, the site's step was 2.7 points, decoding 1.2 and the search for standby copies 1.0. Shorter messages and rarer idle turns are the next things to try.
Each node still looks at every function every two seconds, and has a pool and a gateway entry for each: about 50 kB a function. A change of the catalog copies the table of functions on every node.
The planners' waits are as coarse as an idle function's turns. Idle replicas that are real servers were not measured.
