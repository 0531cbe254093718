# J2146: after a release of its caller, a callee keeps a place of the min in several sites

Found by a model testing loans to callees from outside.

It is no regression, but a way back to J1924 that its fix leaves.

## Steps

1. Run three sites of one node, with `--room 2`. Deploy `prices` with `min: 0`, and `shop`, which calls it, with `min: 6`.
2. Send six buyers a second to all sites. `prices` borrows one place, and `shop` has five.
3. Deploy `shop` again.

35 s later `shop` has three or four instances, and `prices` three or two, though one carries the load. That showed in four runs of four.
Without the release `shop` keeps five.

## Promise

docs/planner.md: nothing takes from a minimum, but for one place that a callee borrows if it runs nowhere.

## Cause

From reading: against a callee's demand, `bid.relieves` protects only the ready instances of a minimum. In a release each place is briefly
not ready, so the callee of any site with calls takes it, with no loan. The caller's minimum then leaves the callee its site's demand, and never gets the place back.

## Fix

The fix of [J2140](bug-j2140-loan-waits-for-a-long-request.md) closed it: a callee that runs somewhere takes nothing from a caller that is below
its minimum, not even a place that is briefly empty. `shop` has five after the release. `TestCalleeThatRunsElsewhereLeavesAMinimumItsEmptyPlace` shows it.
