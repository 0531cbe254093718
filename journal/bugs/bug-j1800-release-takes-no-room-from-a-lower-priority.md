# J1800: a release stops a higher priority's only replica first, while a lower priority keeps all other room

Found by a model testing the core from outside. Three nodes have `--room 3`. `shop` has `priority: 10`, one replica that takes 3 s
to start, and a quota of 16. The demand of `report`, with priority 0, fills the other eight places. Deploy `shop` again under ten requests
a second. Its replica is ended before the successor starts, and 23 buyers get 429, while `report` gives up nothing. Buyers were refused in
3 of 3 runs at 191e63c5, and in one of one at a219218a, with no fault. Without the load on `report`, none is.

**Promise.** A higher priority takes room from lower ones (docs/planner.md), and no instance that a `min` needs is stopped before a
successor is ready (docs/promises.md). The exception is a release with no room to spare, as in [K28](bug-k28-release-with-nothing-to-spare.md).
But `shop` may take seven more places here, and K28's remedy, a larger quota, does not help.

**Cause,** by reading. `makeClaim` (internal/plan/site/allot.go) claims no place for a successor, though `forSuccessor` asks for its right.
So the node has no room, and replaces the instance in place.

**Fix.** A node that replaces instances which are slow to start claims one more place there, if the quota has a right for it. It takes only what a lower
priority has beyond its holds and a last instance. Clones start too quickly for that to pay.

**Test.** `TestSuccessorTakesOnlyALowerPrioritysRoom`.

**Cost.** Such a release may end one instance of a lower priority on each of its nodes. If that takes over 3 s to end, the release goes ahead in place.
