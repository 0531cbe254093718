# B1: a node with memory for one image served the old revision for good

**How it showed.** `deploy` exited 0, and buyers at the small node got old prices for as long as anybody watched.

**Cause.** The pool kept its old source until the new image was whole, and the old instances pinned the memory which that image needed. The
planner saw a full node, and never ordered the copy.

**Fix.** A planner no longer takes a node for full if it runs an older snapshot of the function. If the depot then has no memory for the image, and
the function's other revisions hold enough, they end, and the order is carried out when it comes again (`node/takeover.go`, `plan/takeover`). The node does not
refuse the order meanwhile, so such nodes still take turns, a quarter of a site at a time. If ending them would not help, they serve on up to
[the limit](bug-b8-refreshes-outpace-a-copy.md).

**What failed.** The first fix changed only the node. The original case passed, but only by that limit, after 42 s. The simulator's new schedules
failed, and led to the planner.

**Cost.** Such a node forwards for as long as its copy takes. The two nodes that store the snapshot do not take turns, so a cluster of just those
has no instance until one has started from the disk.

**Tests.** `TestOldImageMakesWayOnNodesWithMemoryForOne` fails without the fix. Half of `TestRandomReleaseSchedules` have such nodes. The original case was rerun, and passes.

**Second reading.** The code was only read, and nothing was found. Its test was run twice on a crowded machine, and the case that first showed the bug once.
