# J2244: during the upgrade, a rollback after a failed rotation stops the function

Found by a model testing the operator's tools from outside. It is a regression. On four nodes of 0.3, a server has two revisions
with a `secret_env`. A wrong value is set, the rotation fails, and revision 2 sells on with the former one. Then a node that stores no copy
of revision 1 is upgraded, and takes `rollback`. The command fails after 30 s. From 40 s on every node answers 429, and still did 150 s
later. Through a node of 0.3 the same rollback works, as it does if all nodes are new.

**Promise.** docs/servers.md: if a start fails with the present value, the revision "returns to the former one, provided that `secret list`
still showed one". The changelog warns against deploys, new secrets and rehearsals during the upgrade, but not against a rollback.
[J1560](bug-j1560-old-node-rewrites-a-rollback.md) expects one to work then as it did in 0.3.

**Cause,** by reading. `holdsOnceItServes` marks the value as `Replaced` and `Untried`, so the command makes no trial. 0.3 heeds `Replaced`,
and gives its replicas the wrong value. But it knows nothing of `Untried`, and never calls `KeepFormerSecrets`. Only the snapshot's taker
and holders have a turn to, and here all are old.

**Fix.** While any member is older, a value that is still valid is not marked at all. The revision starts with it, as in 0.3, until its rotation has been published.
One that may have been revoked is marked, and tried, as before.

**Test.** `TestRollbackDuringAnUpgradeKeepsAFormerSecretThatIsStillValid`.
