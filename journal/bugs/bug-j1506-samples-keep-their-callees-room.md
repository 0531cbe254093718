# J1506: starts whose sample waits for a callee keep the room that it needs, so a scale-out gets no instance for one `timeout` or more

Open. Found at 675cce2a by a model checking the promises from outside. Three sites have one node each, with `--room 4`. The Node.js servers
`shop` and `store` have `min: 0` and no instance, and start in under a second. The sample of `shop` calls `store`. Run
`forktree scale shop 12`. The planners give `store` a place within a second, but no start of `shop` leaves it until its sample has timed out.
The next starts may fill the room again. No fault is needed.

| Case | The first instance of `shop` is ready after |
|---|---|
| Replicas, three runs | 11 to 13 s |
| Clones, one run | 11 s |
| `timeout: 30s`, two runs | 61 s, and the command fails with 0 of 12 |
| `scale shop 11` | 1 s |

A restart of all nodes under such a hold does the same. With `--room 2`, every buyer got 429 for 9 s in two runs, and for over 20 s in one.
With one site it shows less often, and buyers alone did not cause it.

**Promise.** A callee with no other room takes that of its caller's hold, and "the instances that make way are those still starting"
(docs/planner.md). This is N15 with starts in place of idle instances.

**Cause,** by reading. `shedStarts` gives the start up, and `Abandon` cancels its context. But `prove`
(internal/serve/dispatch/instance.go) is then in the sample's `Invoke`, which a server's runtime does not end for that. So the process
stays until its `timeout`, and waits for the callee that waits for its place.
