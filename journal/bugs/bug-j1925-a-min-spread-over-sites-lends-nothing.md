# J1925: a `min` with one instance in each site lends its callee nothing, and no request succeeds

Found by a model testing the fixes from outside.

## Steps

1. Run three sites of one node, with `--room 1`. `shop` has `min: 3`, and calls `prices`, which has `min: 0`.
2. Send five requests a second for 30 s.

`prices` never starts, and every call gets 429. With the same nodes in one site, all succeed. It fails at 191e63c5 too.

## Promise

docs/planner.md, Priority: if a callee "runs nowhere and has no other way, it borrows one place from a caller's minimum".

## Cause

For `callers`, `bid.leaves` keeps one of the caller's instances in each site, though the caller runs in others.

## Fix

The lead tells each site how many instances a caller has in the others, and a site lends its last one if there are any. Two callees could then
take the last two in two sites at once. So each [loan](bug-j1924-every-site-borrows-from-a-min.md) says how many were open elsewhere when it was made, and the site
leaves those out of the count. All 50 requests of the steps' last ten seconds now succeed.

`TestMinLendsEachCalleeOnePlaceInTheWholeFleet` and `TestCalleesInDifferentSitesLeaveTheirCallerAnInstance` show it.

## Cost

The buyers of the site that lends are served by another site.
