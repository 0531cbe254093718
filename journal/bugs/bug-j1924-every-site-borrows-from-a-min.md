# J1924: a callee borrows a place of its caller's `min` in every site

Open. Found by a model testing the fixes from outside.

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
