# J2001: a `scale` on a cut-off node outlives a later `delete`, and holds the next function of that name

Found by a model testing the core from outside.

## Steps

1. On four nodes, deploy `shop` with `min: 1`. Cut n3 off from the others.
2. Through n3, run `scale shop 6 --hold 1h`, which falls short. It is the function's first `scale`.
3. Some seconds later, run `delete shop` through another node, and deploy other code under that name. Heal the cut.

The new function, which nobody has scaled, is held at six instances, and so takes their room for the hour. If the old one was ever
scaled before the cut, the new one has no hold.

## Promise

docs/promises.md: a late command cannot undo a later one.

## Cause

`Catalog.endHolds` writes the request that outranks a function's holds only if `lastOrder` finds one, and etcd knows of none. The
spool checks `Deletions`, but `scaleOuts.record` and the agents' holds go by the name alone.

## Fix

A deploy under a deleted name always writes the request that outranks earlier holds, whether or not etcd knows of one. It costs one
small record for each name that is used again.

Test: `TestFirstHoldThatOnlyACutOffNodeKnowsEndsWithItsFunction`. In the steps above, the new function now has no hold.
