# J2161: a loan that passes on retires all but one instance of a `min`

Found by a model testing loans to callees from outside.

It is a regression of 4da4733e: just before it, and at c03f4e22, no browser is refused.

## Steps

1. Run six sites of one node, with `--room 1`. Deploy `prices` with `min: 0`, and `shop`, which calls it, with `min: 6` and `concurrency: 8`.
2. Open one long poll of 50 s to `shop` in each site.
3. Send 31 browsers a second to a page that takes 0.5 s and calls nothing, and two buyers a second to one that calls `prices`.

Every 5 s another instance of `shop` is retired. In two runs, one and two were left after 38 s. In the worse, 191 of the 310 browsers from
24 s to 34 s got 429. `prices` still has no place. Without the polls `shop` keeps five, and all are served.

## Promise

P40, and docs/planner.md: a callee borrows one place from a minimum. [J2140](bug-j2140-loan-waits-for-a-long-request.md) puts the cost at one more.

## Cause

`fleet.planLoan` bounds the sites that have had their turn only by the caller's last instance. Each retires a busy instance, which stays
out of service until its request ends. None is asked whether it has one that could end sooner.

## Fix

A loan passes on only once. Four instances stay in service, and all 310 browsers are served. `TestLoanPassesOnFromASiteWhoseCallerDoesNotMakeWay` shows it.

## Cost

If both sites have long requests, calls fail until one ends, which is [J2060](bug-j2060-loan-waits-in-two-busy-sites.md).
