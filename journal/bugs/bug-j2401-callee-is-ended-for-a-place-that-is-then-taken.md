# J2401: a min's callee is ended to move to a free place, which the same request then takes

Found by a model testing a fix from outside. It is a regression from d1d82080, the fix of
[J2382](bug-j2382-callee-keeps-a-named-node-from-a-higher-priority.md). 4327ddd3 does worse, since it has [J2201](bug-j2201-higher-priority-takes-a-min-through-its-loans.md).

## How it showed

1. Start three nodes of one site with `--room 1`.
2. Deploy `callee` with `min: 0` and a start of 8 s, `caller` with `min: 1` and `calls: [callee]`, and `sale` with `priority: 10`.
3. Send buyers to the caller. It runs on n0 and the callee on n1.
4. Run `forktree scale sale 2 --nodes n1,n2`.

The callee's only instance is ended, and another starts at once on the same node. The caller's buyers get 429 until that is ready. The request gains
nothing: it fails with 1 of 2. That happened in both of two runs. At 4d69c557 it fails alike, but the callee stays and no buyer is lost.

Nothing is lost if the empty node's name comes before the callee's, or if the request names no nodes.

## Promise

[The planner](../../docs/planner.md#priority): "A higher priority leaves the callee its only instance while that has requests".

## Cause

`Claim.standsForMinimum` gives up the place if another is free at that moment of the division, but nothing keeps that one for the callee.
`placeNamed` takes n1 from it while n2 is free, and then takes n2. The next division finds none free, and so leaves n1 to the callee, whose instance has already been told to end.


**Fix.** Places that the same request names do not count as free for the callee. No buyer is refused now.

**Test.** `TestMinimumsCalleeIsNotEndedForAPlaceThatTheSameRequestNames`.
