# J2172: a short drain timeout kills a rollback's trial clone within its grace

Found by a model testing rollbacks from outside.

It was what remained of [J2143](bug-j2143-stop-kills-a-rollbacks-trial-clone.md). It takes a `--drain-timeout` below `grace`, so not the default. a219218a makes no such trial, and loses nothing.

**Steps.** Run nodes with `--drain-timeout=2s`. A cloned server with `grace: 10s` takes a job in its hook, and finishes it 9 s after SIGTERM. Rotate
its secret, roll back through a node that has no instance, and send that node SIGTERM. One job is never finished, in 3 of 3 runs. With no rotation, and so no trial, all are.

**Promise.** docs/operations.md, on the drain timeout: "Instances get their `grace` even then."

**Cause.** `shutDown` calls `AwaitTrials` with the drain's context, and `finishInstances`, which outlasts that, knows only the pools' instances.

**Fix.** The node's last step waits for such clones again, for the longest grace.

**Test.** `TestTrialCloneHasItsGraceThoughTheDrainTimeoutIsShorter`.

**Limit.** After the drain timeout, such a clone's calls to other functions may fail.
