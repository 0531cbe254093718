# J2160: if a caller takes over 5 s to exit, its callee's loan visits every site before any buyer is served

Found by a model testing loans to callees from outside.

It is a regression of 4da4733e: just before it, the same steps lose 8 s of buyers. At c03f4e22 J1925 loses them all.

## Steps

1. Run six sites of one node, with `--room 1`. Deploy `prices` with `min: 0`, and `shop`, which calls it, with `min: 6`.
   `shop` exits 8 s after SIGTERM, within the default `grace`.
2. Send six buyers a second to all sites.

No buyer is served for about 33 s, in two runs of two. Each site in turn retires its `shop`, and starts another in the place that this frees.
Only the last gives it to `prices`. So the outage is 5 s for each site. If `shop` exits in 3 s, buyers are served after 4 s.

## Promise

docs/planner.md: a callee that runs nowhere borrows a place, and the minimum gets back only "the place that the callee does not use".

## Cause

After `LoanPatience`, `fleet.planLoan` takes `MayBorrow` from a site whose instance is about to end. `bid.relieves` cannot take a caller's
last place in a site, so the minimum has it again, though the callee still runs nowhere. The next site begins the same 8 s anew.

## Fix

The site that a loan has passed may still borrow, so the callee starts in whichever place is free first. All 60 buyers from 14 s to 24 s are served.
`TestLoanPassesOnFromASiteWhoseCallerDoesNotMakeWay` shows it.
