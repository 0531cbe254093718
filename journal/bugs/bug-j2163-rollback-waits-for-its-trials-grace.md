# J2163: after a rotation, a rollback changes nothing until its trial clone's grace is over

Found by a model testing rollbacks from outside.

It is a small regression of c110f756: at c03f4e22 the same rollback takes 0.4 s.

## Steps

1. Deploy two revisions of a cloned server with `secrets: [key]`, a hook and `grace: 20s`. Its clones take 18 s to exit.
2. Run `secret set key`, and `rollback shop`.

The bad revision goes on selling for 19 s, in two runs of two. Without the rotation, revision 1 answers at once.

## Promise

None of the numbered ones. docs/releasing.md has a rollback wait out `grace` after traffic has moved, where the wait may be interrupted.

## Cause

`Publisher.tryClone` waits for `Gone` before `tryUnprovenSecrets` returns, and so before the change is written. The trial's result is known
once the hook has answered.

## Fix

The trial ends with the hook's answer. The publisher remembers the clone until it has gone, and a stopping node waits for those
(`AwaitTrials`). That also covers a rollback that was interrupted, and a trial for another node.
The test is `TestGraceOfATrialCloneHoldsUpAStopButNoRollback`.
