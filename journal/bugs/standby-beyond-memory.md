# Standby copies that never ended

One of ten seeds of the simulated `shop-16` did not come to rest in 120 s. One node took the same four images in turn, for good.

Its instances and their images left it less memory than its standby limit. The planner saw room under the limit, and enough free memory, which
counts images that could be evicted. So it ordered a copy, the node evicted another for it, and the planner ordered that one.

The planner now fills no more than the node's free memory. That seed rests after 41 s. `TestStandbyIsPlannedWithinANodesMemory` covers it.
