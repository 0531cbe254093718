# J2002: a drain gives its rights to a neighbour that has lost etcd, and a function stops

Found by a model testing the core from outside.

## Steps

1. Run three voters with `--room 0`, n3 and n4 in one site, and n5 in another. Deploy `one` with a quota of 1, and `shop` with 12.
2. Cut n4 off from the voters only. It still answers the others, and `status` names it.
3. Run `node drain n3`, which has the instance of `one`.

The drain succeeds. `one` then has no instance, and every buyer gets 429 for as long as the cut lasts, though n5 is sound and free.
`scale shop 12` fails too, with rights "stranded on unreachable nodes". A stop by SIGTERM does the same. Without the cut, both stay whole.

## Promise

docs/operations.md: a draining node hands over its rights, and no request is lost if the other nodes have room for the load.

## Cause

Planners give no right to a node that lacks etcd, since it never hears of the parcel. But `drainer.shed` chooses for itself, by
`ImagesInService`, which leaves out only nodes that are silent or draining. It passes over `WithoutEtcd` and `Unconfirmed`, and prefers
its own site.

## Fix

`drainer.recipients` prefers any node that has etcd, in whatever site. It takes one that lacks it only if there is no other, or if the
draining node lacks it too, so a stop during an outage of etcd goes as before. `node drain` keeps a function's last instances while
only such nodes are left, as [J2003](bug-j2003-drain-with-no-fit-successor.md) describes. A neighbour that loses etcd just before the
gift, and has yet to notice, still gets it.

Test: `TestDrainGivesNoRightToANeighbourThatLacksEtcd`. In the steps above, `one` now moves to n5, and all 284 buyers were answered.
