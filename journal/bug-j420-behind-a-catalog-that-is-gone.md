# J420: a planner stays behind a catalog that nobody can give it (open)

**Seen,** in the planners' toy fleet only. Etcd is down, and one node has seen a change that no other can copy. Its planner gives way, and so does each next planner and lead that it reports to: three of seven nodes in one run.
Each then plans for itself alone and reports to no lead, even after that node has died. The other nodes keep a planner and a lead.

**Cause.** [J372](bug-j372-planner-that-cannot-catch-up.md)'s wait ends only when the node catches up or has etcd again. A node that is behind takes no reports, so it cannot learn that the newer catalog is gone.

**Why that fix stays.** This needs two faults and costs capacity. The old bug needed one, and sold a withdrawn release.

**Not tried,** for lack of time: naming the catalog in probes too, and ending the wait once nobody has named a newer one for a while.

**Test.** `TestNodesPlanTogetherAgainOnceTheNewerCatalogIsGone`, an expected failure.
