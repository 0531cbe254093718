# J1924: a callee borrows a place of its caller's `min` in every site

Found by a model testing the fixes from outside.

## Steps

1. Run three sites of one node, with `--room 2`. `shop` has `min: 6`, and calls `prices`, which has `min: 0`.
2. Send five short requests a second, to the nodes in turn.

`shop` falls to three instances and `prices` gets three, for as long as requests come. In one site they have five and one.

## Promise

docs/promises.md, 4: nothing takes a `min`'s room "but for the one place that a callee which runs nowhere may borrow".
docs/calls.md: "lends it only one".

## Cause

`Claim.Stranded` is true in every site that has a call, and the lead chooses none among them, as it does for `RunsNowhere`.
The minimum then cannot take back a site's last instance of a callee with demand.

## Fix

A site reports that it would borrow, and the lead lets one do so (`fleet/loans.go`). It prefers a site with rights and an image, and keeps to its
choice. It lets none while the callee has an instance on its way. The steps now end with five and one.

`TestMinLendsEachCalleeOnePlaceInTheWholeFleet` follows the lowest count throughout the run. Trials on real nodes showed two faults in the first try:

- A site stopped asking once its caller's instance was retired, since the place could then be had without a loan. If that instance took 4 s
  to exit, the lead chose the next site meanwhile, and all three lent again. `TestSiteAsksForItsLoanUntilTheCallerHasMadeWay` shows it.
- All 16 of the callee's rights went to the only site with room for it, and when that was killed no other could start it. A full site now keeps
  one right of a function that is called, until another site needs it. Calls succeed again about 3 s after the kill.
  `TestCalleeBorrowsAgainWhenTheSiteThatLentIsLost` shows it.

## Cost

With several sites, the first call in a full fleet waits for one more report and plan, and the other sites' calls cross to the one instance.
A stopping instance's calls do not wait for the lead's choice, since they may never be made again. Each site in which such calls wait
may therefore lend a place, until those callers have ended.
