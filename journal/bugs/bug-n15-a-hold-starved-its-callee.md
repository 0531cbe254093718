# N15: a hold starved its own callee

**Found by** a model testing the planners from outside.

**How it showed.** After a site died, the checkout's hold of 12 filled the survivors. `pricing` got no instance, and all 150
checkouts failed.

**Cause.** A callee is only its caller's equal, and equals take nothing from holds.

**Fix.** Between a caller and its callees only requests count. A callee that no other site has room for takes its callers' idle held
instances, and they cannot take that room back. Instances that are ready for a `min` or a window stay, as is promised.

**Tests.** `TestCalleeTakesTheRoomOfItsCallersIdleHold`.

**Cost.** A held total dips by what its callees need, if the fleet is full.

Open for a caller's `min` or window that has filled all room before the first call comes. `--room` is a bound, and the ready
instances of a `min` are promised to stay, so no place is left that the callee may take. Letting it take one was built, and withdrawn
for that promise. Keeping a place empty would break the same promise, also where the callee is never called. Give the callee a `min`
too. `TestCalleeRunsThoughItsCallersMinFillsTheRoom` is the expected failure.
