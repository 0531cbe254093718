# J2201: a higher priority takes a caller's `min`, one loan to its callee at a time

Found by a model testing the core from outside.

## Steps

1. Start three nodes of one site with `--room 4`.
2. Deploy `caller` with `min: 6` and `calls: [callee]`, `callee` with `min: 0`, and `sale` with `priority: 10` and a quota of 12.
   Send buyers to `caller`, each of which makes one call.
3. Run `scale sale 12 --hold 5m`.

`sale` gets 11 instances, `caller` falls to 1, and `callee` has none. Every buyer of `caller` gets 429 for as long as the hold lasts.
`status` says that the `min` cannot be met. With three sites, and buyers of `sale` in place of the hold, the `min` stayed whole, but
`callee` still had no instance and every call failed. No fault is needed. The steps showed it in two runs of two.

Nothing fails if `sale` has a quota of 5 or an equal priority, or if `callee` has `min: 1`. With one site and buyers in place of the hold,
one run on starved cores refused only 3 of 66.

## Promise

[Promises](../../docs/promises.md), §4: a higher priority does not take the room "of a `min` or a window, but for a place that a callee
which runs nowhere may borrow: one in all". [The planner](../../docs/planner.md#priority): "Nothing takes from a minimum", and such a
callee "borrows one place from a caller's minimum".

## Cause

Nothing marks the borrowed place as the minimum's once the callee has it. `bid.leavesStranger` leaves a lower priority only its own
`Min`, which is 0 for the callee, so the next division gives the place to `sale`. The callee then runs nowhere, and borrows again.

The caller does not get those places back. By reading, `makeClaim` counts only ready instances as its minimum, and the lead gives a site
no more of a floor than it has room for. The events show "a minimum of" 4, 3, 2 and 1 in turn.

## Fix

A higher priority leaves a callee its only instance in the fleet, if a function with a `min` or an open window can reach it, and it has requests
or that caller is below its minimum. Another minimum may still take the place.

The first try went by the callee's requests alone. That served steady buyers, but with a burst every 16 s the simulator's `min` still fell from 6 to 1.
The sale took the place whenever the callee fell idle, before the lead had given it back to the minimum. With both conditions it stayed at 5 or 6.

## Cost

In a full fleet the higher priority has one place fewer for each such callee: in the steps above, 5 or 6 of the 12.

## Tests

`TestHigherPriorityLeavesTheCalleeOfAMinItsInstance` on real nodes, and `TestHigherPriorityLeavesAMinimumsCalleeItsOnlyPlace` for the conditions.
