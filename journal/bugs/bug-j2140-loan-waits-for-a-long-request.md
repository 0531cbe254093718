# J2140: a callee's loan waits for one long request, while other sites are idle

Found by a model testing loans to callees from outside.

It is a regression of 97552782: at c03f4e22 the same steps lose only the first second's buyers.

## Steps

1. Run three sites of one node, with `--room 2`. Deploy `prices` with `min: 0`, and `shop`, which calls it, with `min: 6` and `timeout: 60s`.
2. Open a long poll of 45 s on each instance of `shop` in one site.
3. Send buyers to that site, and a second later to all three.

Every purchase in every site fails, with 429 from `prices`, until the poll ends. The four instances in the other two sites are idle
throughout. Without the polls, all buyers are served.

## Promise

docs/planner.md: a callee that runs nowhere borrows a place from its caller's minimum, and those that make way are those that next fall idle.

## Cause

`fleet.planLoan` chooses a single site by its rights and its copy, and then stays with it. It does not ask whether that site has an idle
instance to lend, and a loan has no time limit. The site retires a busy instance, reports `WouldBorrow` for as long as that one takes to
end, and draws the callee's rights. No other site gets `MayBorrow`. Before, each site lent a place, so the quickest one served.

## Fix

A site that has had the image and a right for 5 s, and still no place, passes the loan on to another, once. All 72 buyers from
10 s to 22 s are now served.

At first the callee then kept both places, if the caller took 9 s to exit. So a callee that runs somewhere now takes nothing from a caller that
is below its minimum, not even the place of an instance that is ending or starting.

`TestLoanPassesOnFromASiteWhoseCallerDoesNotMakeWay` and `TestCalleeThatRunsElsewhereLeavesAMinimumItsEmptyPlace` show it.

## Cost

Calls fail for those 5 s. The instance that was retired first stays out of service, so the `min` is short by one more until it has ended.
