# Keeping a held total

**Problem.** On [two contended cores](../measurements/two-cores.md), `tree` once showed 10 of 12 just after `scale` had said ready, and once a node
ended all six of its instances as no longer needed. Neither run recorded why. So we held a total throughout the simulator's random
fault schedules, and looked for an instance that was ended while the fleet had too few. 31 of 300 schedules had one.

**The cause** was that one number, a node's target, said both what to start and what to end. Whatever moved the plan took
instances down at once, and built the others later:

- A node that loses sight of its planner plans for itself. The lead gave a site's second planner no part of the hold, so the
  node ended everything. This fits the six.
- The hold was shared out over instances that were still starting, and moved to wherever demand appeared.
- A restarted planner knew no share until the lead answered.
- Slow lazy clones were given up, and rights recalled, whether or not a hold needed them.

A pool's 200 ms of lingering was no help. It counts from the last order, and an idle site sends one every 500 ms.

**What changed** (`internal/plan/keep.go`). Beside its target a node has a *keep*: ready instances that it must not end. Nodes report
what they have promised to keep, and the planners let an instance go only when the promises of others make up the total. A node that
has just heard of a hold, or whose planner cannot tell, spares nothing. A function's `min` is kept in the same way. Slow lazy clones
that are kept get only requests that have nowhere else to go.

How long must a node wait before it obeys a lower keep? The simulator, with cost ratios on seed 1 and 2:

| | Schedules with a dip | `burst-800` | `many-sites-160` |
|---|---|---|---|
| before | 31 of 300 | 1.32, 1.32 | 1.43, 1.44 |
| counting ready instances, and waiting 1 s | 0 of 3,000 | 1.36, 1.36 | 1.56, 1.57 |
| the same, 200 ms | 1 of 4,000 | 1.32, 1.32 | 1.43, 1.44 |
| counting promised instances, and waiting 200 ms | 0 of 2,000 | 1.34, 1.33 | 1.46, 1.48 |
| the same, no wait | 1 of 2,000 | 1.32, 1.32 | 1.43, 1.45 |
| **the same, 50 ms** | 0 of 2,000 | 1.32, 1.32 | 1.43, 1.45 |

Waiting is dear because a burst's overshoot waits too. Of 63 runs (21 scenarios, three seeds), 57 have the same loss and cost as before.
The others differ by at most 0.01 in cost, and lose from 0.07 points less to 0.01 more.

On real nodes, `TestHeldInstancesOutlastChangesOfPlanner` failed five times of five before. Stopping random nodes on two cores for 0.1 to 0.9 s
showed no dip in three runs of 25 s, before or after: the stand-ins' extra instances hid it. So the two sightings were not repeated as such.

## A request that outlasts its hold

Behind a [paced release](rollout.md), a node with no image can wait longer than a short hold lasts. The planners then let everything go
while the client still waited. Two things changed:

- Whoever watches a request renews its hold, two seconds at a time, until it has a result. If all watchers die, the hold ends by itself.
- When a total has been short for 10 s with images on their way, the rest goes to nodes that can fork now, from an older snapshot if
  need be, and the rights follow. A request with `--mode` or `--nodes` still waits. At 5 s, `stalls-100` cost up to 2% more and was
  hardly sooner ready.

Simulated, with 100 Mbit/s links during a release (`internal/lab/sim/testdata/slow-release.yaml`, five seeds), a request for 40 failed with 3
after 28 s. It is now ready after 10.2 to 10.4 s. The real `chaos-16` has since filled its quota of 72 in three runs of three.

## A request that names nodes

`TestPromisesHoldWhileNodesDie` once failed on a busy machine. One node's queue had made it fork the whole quota of six, and a request
for six over four nodes was called ready on that total. The node was then killed, with every right. Such a request now counts on each
node only the instances that it puts there, and the planners [keep a quota on two nodes](quota.md#never-all-on-one-node).

## Limits

- On a node with no room or right to spare, a release ends one old instance before each successor starts. A drain at a full quota dips too.
- A node may end an instance on the strength of another that has just died, until the news reaches it.
- A node or site that is cut off keeps what it has, while the rest makes up the whole total. The surplus goes when they meet again.
