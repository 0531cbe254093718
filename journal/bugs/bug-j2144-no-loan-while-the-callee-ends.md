# J2144: no site lends a callee a place while its last instance is ending in another

Found by a model testing loans to callees from outside.

It is a regression of 97552782: at c03f4e22 the same steps lose under a second's buyers.

## Steps

1. Run three sites of one node, with `--room 2`. Deploy `prices` with `min: 0`, which takes 19 s to exit, and `shop`, which calls it, with `min: 6`.
2. Send a few buyers to one site, and wait until `prices` has fallen idle and is told to end.
3. Send buyers to all sites.

Every purchase in every site fails, with 429 from `prices`, until that instance has exited. If it exits at once, all buyers are served.

A start that hangs has the same effect. If the lending site loses the packets to the callee's database, all sites fail for about 11 s, where
c03f4e22 lost four buyers.

## Promise

docs/planner.md: a callee that runs nowhere and has no other way borrows one place from a caller's minimum.

## Cause

`fleet.planLoan` makes no loan while any site has `Live > Overdue`. `Live` includes an instance that has been retired, and will never answer again.

## Fix

Sites report their retired instances, and those hold up no loan. All 60 buyers from 4 s to 14 s are served.
`TestLoanWaitsForAnInstanceThatStartsButNotForARetiredOne` shows it.

## Cost

A start that hangs still holds up the next loan until it is overdue, which took 11 s. Before that it cannot be told from a slow start, and
a shorter wait would have every site lend a place to a callee that starts slowly, which is [J1924](bug-j1924-every-site-borrows-from-a-min.md).
