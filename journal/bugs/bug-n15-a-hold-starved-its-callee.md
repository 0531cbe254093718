# N15: a hold starved its own callee

**Found by** a model testing the planners from outside.

**How it showed.** After a site died, the checkout's hold of 12 filled the survivors. `pricing` got no instance, and all 150
checkouts failed.

**Cause.** A callee is only its caller's equal, and equals take nothing from holds.

**Fix.** Between a caller and its callees only requests count. A callee that no other site has room for takes its callers' idle held
instances, and they cannot take that room back.

**Tests.** `TestCalleeTakesTheRoomOfItsCallersIdleHold`.

**Cost.** A held total dips by what its callees need, if the fleet is full.

**A caller's `min` or window** that filled all room still lost every checkout, for good. Two promises met there: a `min` keeps its ready
instances, and a call gets its callee started. Taking one was first built and withdrawn for the former. But those instances could answer nothing,
so a callee that runs nowhere, and has no other way to a place in any site, now borrows one of them. The caller keeps one at least.
`TestCalleeRunsThoughItsCallersMinFillsTheRoom` shows it. The `min` is then short by one for each callee at most, which `status` reports.
