# J420: a planner stayed behind a catalog that nobody could give it

**How it showed,** in the planners' toy fleet only. Etcd is down, and one node has seen a change that no other can copy. Its planner gave way, and so did each next planner and lead that it reported to: three of seven nodes in one run.
Each then planned for itself alone and reported to no lead, even after that node had died.

**Cause.** [J372](bug-j372-planner-that-cannot-catch-up.md)'s fix had a node that is behind turn away everybody, until it caught up or had etcd again.

**Fix** (`plan/agent/behind.go`). It turns away only the nodes whose catalog is newer than its own, and probes name the catalog as reports do. A node that knows no more than its planner loses nothing by following it.
So no wait has to end, and a node that knows of a release never returns to a planner that does not. The planner goes on reporting, marked as behind, and the lead prefers any other of that site.
Only that mark runs out, 5 s after a newer catalog was last named. While it lasts, nodes that name none or another epoch's are turned away too.
No planner can bring a release back or exceed a quota in any case: a node fetches only the snapshot that its own catalog names, and runs only what its rights allow.

**Cost.** Probes and sites' reports have one more field each, which older versions ignore. While the node that is ahead lives and etcd is down, it plans apart from the rest, with any of its site that prefer it as their planner.
If it and another planner of its site reach the same lead, the other gets only advice.

**Tests.** `TestNodesPlanTogetherAgainOnceTheNewerCatalogIsGone` was the expected failure. `TestNodesWithOneCatalogStayTogetherBesideANewerOne` keeps the newer node alive, in each of seven places.
`TestPlannerThatIsBehindDoesNotSpeakForItsSite` and `TestNodeThatNamesNoCatalogReturnsOnceTheNewerOneIsGone` guard what J372's fix gave.

**The change before this one** to `behind.go` was to a comment alone. Its "whoever has the newest catalog is behind nobody" was untrue of the newest that is left, which is this bug.

**Second reading.** Run in the toy fleet: a node at 6c59824 names its catalog in reports but not in probes, so it came back to a planner or lead that was behind it once the mark had run out, which it had not done before this fix.
The planner now remembers what each node that is ahead last named (`TestNodeWhoseProbesNameNoCatalogStaysAwayFromAPlannerThatIsBehind`, which failed before). Real fleets with two nodes at 6c59824 planned together, with no fault, and showed [J580](bug-j580-a-module-that-older-nodes-cannot-run.md); beside 1cf09d3 the deploy was refused, and restored catalogs were only read.
With that change, 10,000 release schedules from seed 5800001 were run, and all passed.
