# J1923: one last call of a lower priority stops a function with a `min`, while its place stands empty

Found by a model testing the fixes from outside. It is a regression since 191e63c5.

## Steps

1. On three nodes with `--room 1`, run `shop` with `priority: 10` and `min: 1`, and hold two instances of `report`.
2. At SIGTERM, `report` calls `mail` once, and exits 18 s later, within its `grace`. Both have `min: 0`, and `mail` has `idle: 2s`.
3. Run `scale report 0`. Three seconds after they are retired, send buyers to `shop`.

`shop`'s only instance is ended for `mail`, which answers and is gone 3 s later. The node then stays empty, and every buyer gets 429
for 14 s, until `report` has exited. Without the call, or at 191e63c5, nobody is refused.

## Promise

docs/planner.md, Priority, lets such a callee borrow an idle instance. Here the lender has buyers, a `min` and the higher priority,
and the borrower has neither an instance nor a call.

## Cause

`bid.leaves` lets `strangers` take a function's last instance. The callee stays `Awaited` for all of its caller's grace, `meet` gives
it the free place before any minimum, and `max(inSite, btoi(other.Awaited))` lets nobody take that back.

## Fix

A last call no longer borrows a site's last instance of a higher priority's `min`. That alone leaves the same refusals to a `min` of equal
priority, and to a hold. So the planner remembers who has lent a place, and a lender whose requests need it takes it back from a callee
that has none. Only lenders may, or any spike would take the place that is kept for last calls.

The first try went by the callee's `Demand`. That outlasts a replica's last request by several starts, and the lender still refused 59 of 199
buyers, for 6 s. It now goes by the requests that are open or have just come, and none of 199 is refused.

## Tests

`TestLastCallLeavesAHigherPrioritysMinimumAnInstance`, `TestLendersRequestsTakeThePlaceBackFromAQuietCallee`, and on real nodes
`TestLendersBuyersDoNotWaitForTheEndOfACallersGrace`.

## Cost

A last call fails if only such an instance could make way, or if it comes after the lender's buyers have the place again. Both belong to
[J1573](bug-j1573-no-room-for-a-last-call.md). A planner that takes over during the grace does not know the lender, which then waits for the caller's end.
