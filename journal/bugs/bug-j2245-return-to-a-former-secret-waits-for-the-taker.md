# J2245: after a failed rotation, a rollback stops the function for 80 s if the node that took the deploy has lost etcd

Found by a model testing the operator's tools from outside. It is a regression. A server has two revisions with a `secret_env`. A wrong
value is set, the rotation fails, and revision 2 sells on with the former one. The node that took the deploys, which runs no instance,
then alone loses etcd. `rollback` through another node is recorded, and fails after 30 s. From 40 s on every node answers 429, for 83 and
81 s in two runs. If that node keeps etcd, the rollback works, as it does at a219218a without. In one run that node was restarted without
root instead, and the outage was about as long.

**Promise.** docs/servers.md: if a revision's start fails with the present value, "or takes 20 s longer than usual, it returns to the former one".

**Cause,** by reading. Only a node that has made an attempt calls `KeepFormerSecrets`, and that needs etcd. While the taker answers probes,
`hasTurn` has the first holder wait a whole `warmup_timeout`, which is 2 minutes. The replaced revision stops after 40 s. The replicas' own
failed starts do not end the trial. [J2244](bug-j2244-rollback-during-the-upgrade-after-a-failed-rotation.md) rests on the same turns.

**Fix.** Every node that sees a revision try new values for longer than that ends the trial, whether or not it has the turn. The first write makes the others needless.

**Test.** `TestRevisionReturnsToItsFormerSecretThoughTheNodeWithTheTurnDoesNothing`.
