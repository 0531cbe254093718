# N15: a hold starved its own callee

**Found by** a model testing the planners from outside.

**How it showed.** After a site died, the checkout's hold of 12 filled the survivors. `pricing` got no instance, and all 150
checkouts failed.

**Cause.** A callee is only its caller's equal, and equals take nothing from holds.

**Fix.** Between a caller and its callees only requests count. A callee that no other site has room for takes its callers' idle held
instances, and they cannot take that room back. Instances that are ready for a `min` or a window stay, as is promised.

**Tests.** `TestCalleeTakesTheRoomOfItsCallersIdleHold`.

**Cost.** A held total dips by what its callees need, if the fleet is full.
