# J2142: a callee's callee gets no place, if its caller's site has no other

Found by a model testing loans to callees from outside.

It is no regression, but a case of J1925 that its fix leaves: at c03f4e22 the first callee starved.

## Steps

1. Run four sites of one node, with `--room 1`.
2. Deploy `stock` and `prices` with `min: 0`, and `shop` with `min: 4`. `shop` calls `prices`, which calls `stock`.
3. Send buyers to all sites.

`prices` borrows a place, and `stock` never does. Every purchase fails for as long as buyers come, while `shop` keeps three instances
that can answer nothing. With the same nodes in one site, all buyers are served.

## Promise

docs/planner.md: a callee that runs nowhere and has no other way borrows one place from a caller's minimum, in a site that the lead chooses.

## Cause

Only a site where calls wait is `Stranded`, and so only that one can report `WouldBorrow`. The calls to `stock` all arise in the site
that lent its only place to `prices`, which has nothing left to lend. `fleet.planLoan` never chooses a site that has a lender but no calls of its own.

## Fix

A stranded site that has nothing to lend says so. The lead then gives the others a token load, as it does for a full site's overflow, so that
they are stranded too and one of them gets the loan. All 50 buyers of the last ten seconds are served.

`TestCalleeBorrowsInASiteThatHasNoneOfItsCalls` shows it.
