# The heat score

A [prediction](prediction.md) has since replaced it.

**Problem.** A destination needs a score of topology and free resources, and no formula has been published. The reports
that it is made from are always a little old, and sometimes seconds old.

**Topology is decided first, by the lead:** which sites take the load, by round trip from the demand, and which site
feeds which. A site's planner then rates only its own nodes (`plan/heat`):

| Term | Weight | Why |
|---|---|---|
| image on its disk | 0.50 | nothing has to travel |
| free room | 0.35 | one image then serves more clones |
| already runs the function | 0.20 | its rights and routes are in place |
| quota rights, idle CPU | 0.15 each | rights that must move need etcd |
| near the demand, free memory, idle link | 0.10 each | |
| free link slots | 0.05 | without one the fork is only full instead of lazy |
| another image on its way | -0.30 | the report cannot show it yet |
| the image does not fit | -2 | not worth asking |

The weights are judgement, and were not searched. A reported term fades towards an average guess, by half each second.
Scores within 0.05 are taken in random order. Lazy parents are rated from the same reports by slots, link and CPU.
`forktree explain` prints the terms.

**What it is worth.** The simulator, five seeds, median (worst), commit e146a82. `random` keeps everything else.

| Scenario | heat | `random` |
|---|---|---|
| `varied/crowded-24`: another function fills half the nodes | 0 lost, p99 79 ms (91) | 0.16% (0.43) lost, p99 133 ms (168) |
| the same with no memory limit | 0 lost, p99 73 ms (84) | 0 lost, p99 81 ms (109) |
| the same with no memory limit and 2.5 Gbit/s nodes | 5.2% (6.0) lost | 6.5% (7.7) lost |
| `varied/three-functions-16`, the last to spike | 0 lost, p99 25 ms (36) | 0 (0.24%) lost, p99 43 ms (175) |
| `slots-24`, `varied/uneven-16`; `burst-16` at 3c1a7ce | no difference | |

**On a fleet of like, idle nodes heat is worth nothing,** and that describes every main scenario. It pays when
nodes differ, and mostly through memory and room.

**Refusal does more than freshness.** We expected stale heat to be the danger. But a node refuses in a millisecond, and
the planner then chooses again at once (`plan/testdata/slot-exhaustion`). What did hurt was a refused node that others
had already been told to draw from: they waited for it for half a second. That is why a node which the image does not
fit is now passed over, not merely rated low.
