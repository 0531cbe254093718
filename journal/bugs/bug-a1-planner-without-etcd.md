# A1: one planner without etcd held healthy sites to the old release

**How it showed.** Only the lead, or one site's planner, was cut off from etcd. Nodes that had etcd went on answering from a replaced revision, and a new function got nothing but 429.

**Cause.** Planners are chosen by liveness, and plan from their own copy of the catalog. A node took that from its peers only at its start.

**Fix** (`catalog/secondhand.go`). A node that has no working session asks its peers for a newer copy of the fleet's records: two in its site and two elsewhere, in turn, and then the first that has etcd
twice a second. It takes only a later revision of the same epoch, and never rights. Making the planner yield would have left that node itself selling the old release.
It also stops if the copy says that it was removed. Rights that were given to such a node could be neither used nor returned, so it reports no room beyond those that it has.

**Tests.** `TestNodeThatAloneLosesEtcdFollowsThroughAPeer` and `TestNewFunctionFillsItsQuotaWhileTheLeadAloneLacksEtcd` fail without it.

**Cost.** While etcd is down for all, each node opens up to four connections a second. That was not measured on a large fleet. A peer's copy has two more fields, which older versions ignore.
The node lags by the seconds that it takes to give up on etcd and to find a peer, and rights that it is given in that time wait for the link to heal.

**Second reading.** Run: a peer's copy that took over 4 s never arrived, so behind a slow link the bug was as before. A running node now waits while bytes keep coming, for two minutes at most (`TestNodeWithoutEtcdFollowsOverASlowLink`, which failed first).
By reading, an upgraded node takes no copy from an older version, which names no epoch.
