# J2382: a callee with no `min` keeps a named node from a higher priority, beside an empty node

Found by a model testing a fix from outside.

It is a regression from 6f88cfb5, the fix of [J2201](bug-j2201-higher-priority-takes-a-min-through-its-loans.md). a219218a fails too.

## How it showed

1. Start three nodes of one site with `--room 1`.
2. Deploy `callee` with `min: 0`, `caller` with `min: 1` and `calls: [callee]`, and `sale` with `min: 0` and `priority: 10`.
3. Send the caller five requests a second. It and the callee take a node each, and the third is empty.
4. Run `forktree scale sale 1 --nodes NODE`, with the callee's node.

The request fails after 25 s with "the instances were not ready in time". That breaks the rule that a higher priority takes room from a lower one.
At 4327ddd3 it is ready in 0.4 s, and the caller loses no buyer. So it is if a scale request holds the caller in place of the `min`.
With a site for each node it was ready in 3.5 s, in one run.

## Cause

`Claim.standsForMinimum` holds for the only instance of any callee that has requests and a caller with a `min`. It does not ask whether the place was
borrowed, or whether the callee could run on another node. `bid.leaves` then leaves it that instance, and nothing moves it.

**Fix.** The callee keeps its place only if no node of the site has a free one for it. The command now succeeds in 0.3 s, and no buyer is lost.

**Test.** `TestMinimumsCalleeMovesForAHigherPriorityThatNamesItsNode`.
