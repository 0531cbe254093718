# J1801: a lower priority's demand ends a higher priority's canary, which then gets no traffic

Found by a model testing the core from outside. It is a regression. Three nodes have `--room 3`. `shop` has `priority: 10` and a light
load. After `deploy --traffic 30`, the new revision answers about 60 of 200 requests. Then overload `report`, which has priority 0. The canary
ends, since "its room went to another function". It answers 0 of 200 from then on, and `status` exits with 0: 3 of 3 runs at 191e63c5, with no
fault. So a canary that shows no errors may have had no requests. Without that load, or at a219218a, it answers 59.

**Promise.** Traffic is split request by request (docs/releasing.md), and the higher priority gets room first (docs/manifest.md).

**Cause,** by reading. Since the fix of [K34](bug-k34-a-higher-priority-kept-its-chance-peaks.md), `leavesStranger` (internal/plan/allot/rank.go)
lets a lower priority's demand take all beyond a higher one's `Want`. `makeClaim` does not count a split's extra instance in that, so
the canary passes for the remains of a chance peak.

**Fix.** A lower priority leaves two instances on each node where a canary runs.

**Test.** `TestLowerPriorityLeavesACanaryItsPlace`.
