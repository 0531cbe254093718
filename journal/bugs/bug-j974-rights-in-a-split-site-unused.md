# J974: a right that a lead reclaimed in a split site stayed unused

**How it showed.** Nine nodes ran a hold of 9 with a quota of 9. The lead was cut from the other two nodes of its site, and then fenced a dead node elsewhere. Eight instances ran until an overload came, or the cut healed. Found by a tester.

**Cause.** A split site has two planners, and the lead counts only the one that more nodes follow. The other's nodes got no part of the floor, and no plan moved their rights. Reclaimed rights go to the lead, which was among them.

**Fix.** What the counted nodes' rights cannot cover of a hold or a minimum becomes the second planner's floor, as far as its own rights and room go. No right moves, so the quota does not depend on this, and no message changes.

**What stays.** Rights still do not leave that part until the cut heals, so those beyond its room wait, and a hold that names nodes gets nothing from it. `scale` does not count its instances. Giving its idle rights away was not built: it could not get them back for its own buyers.

**Test.** `TestRightsThatALeadReclaimsInASplitSiteAreUsed`, which fails without the fix. The tester's case was run again.

**Second reading.** On real nodes a tester lowered the hold and the quota, deleted the function and split a site three ways, and found no regression. As before, that part keeps its surplus until the cut heals if a hold is lowered, but not to zero. The quota held.
