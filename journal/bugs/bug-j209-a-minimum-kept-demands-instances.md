# J209: under load, a minimum kept the rights that a named node needed

**How it showed.** With `min` and quota both 8 and more load than they could serve, a request for 5 instances on one node timed out with 0 or 1.

**Cause.** A recall never takes an instance that its node is to keep. While part of a `min` ran on unnamed nodes, each was told to keep its whole target, and demand had raised that to all its rights. The same recall was ordered, and ignored, twice a second.

**Fix.** Beside the named instances a site keeps only its part of the minimum, and recalls only from above each node's keep (`plan/site/pins.go`). Sites with no named node now take the same path, and their special case is gone.

**Cost.** As [without load](bug-d5-named-nodes-cancel-the-minimum.md), the minimum dipped while a right moved, if the quota had none to spare, until [J540](bug-j540-named-nodes-take-a-minimums-instances.md).

**Tests.** `TestNamedNodeGetsRightsThatAMinimumUsesElsewhere` failed in both runs before the fix. `TestMinimumHoldsWhateverNodesARequestNames` no longer excuses a failed request at a tight quota; 300 seeds of it passed.

**Second reading.** Ran 300 drawn fleets in the simulator under light load, overload and load that ends, with tight and spare quotas, and then killed a node. No request failed, where 20 did before the fix, and no minimum dipped while the quota had rights to spare, or stayed short after the death.
