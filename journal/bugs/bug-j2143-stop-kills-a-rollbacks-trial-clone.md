# J2143: a node that stops just after a rollback kills the trial clone in its grace

Found by a model testing rollbacks from outside.

It was a regression of 8bc75096, with a narrow window: at c03f4e22 no clone is tried, and no job is lost.

## Steps

1. Deploy two revisions of a cloned server with `secrets: [key]` and `grace: 10s`. Its hook takes a job, which it finishes 5 s after SIGTERM.
2. Run `secret set key`, and then `rollback` through a node that has no instance.
3. Send that node SIGTERM as soon as the command returns.

The trial clone's job is never finished. Those of the deploys' trial clones, and of all instances, are. Without the rotation none is lost.

## Promise

docs/cloning.md, Queue workers: a worker that finishes its jobs on SIGTERM is safe with trial clones. A stopping node gives instances their `grace`.

## Cause

`Publisher.tryClone` calls `Stop` and returns, and only a goroutine waits for `Gone`. The clone is in no pool, so the drain does not count it,
and the node exits. A deploy waits for its trial clones.

## Fix

A stopping node waits for such clones. The test is `TestGraceOfATrialCloneHoldsUpAStopButNoRollback`. At first the trial itself waited,
which caused [J2163](bug-j2163-rollback-waits-for-its-trials-grace.md).
