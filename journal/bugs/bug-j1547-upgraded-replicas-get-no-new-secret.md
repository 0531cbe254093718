# J1547: after the upgrade, replicas whose start always fails an optional call never get a new secret

Found at 675cce2a by a model testing the operator's tools from outside.

**How it showed.** On three nodes of a219218a, deploy a server with `secret_env` that tries an allowed host at start-up, is refused,
and carries on. Upgrade node by node, and set the secret. After 45 s it still answers with the former value, and the event says that
a call "could not be reached" and advises `forktree snapshot`. 2 runs of 2. If the nodes stay at 0.3, or the new version made the
deploy, the value changes.

**Promise.** A new secret gives a new revision, and replicas are allowed any failure that their deploy's trial had
(`docs/cloning.md`).

**Cause.** A revision of 0.3 has no `Start.Reads`. The fix of J1322 excuses odd statuses then, but not a failed connection.

**What would not do.** Nothing that 0.3 stored tells a call that always failed from a host that is down today, and excusing it would
bring [M1](bug-m1-rotation-during-an-outage.md) back for every upgraded server. A second start with the former secret fails in both cases.

**Fix.** The upgrade restarts every replica, so each node sums up those starts (`reads.History`). If a rotation of such a revision
meets an outage, the publisher asks every node (`ReplicaReads`), and judges the start against the sum. A failure that replicas had
is allowed, unless any of them got an answer from that host. A call that was still open when a replica became ready counts as
answered, and the failures of a start with a newer secret are not allowed.

**Limits.** The rotation is refused as before while a node is silent, if no replica has started since the upgrade, or if the failed
call is not over by the time the replica is ready. `forktree snapshot` or a deploy then sets the standard.

**Tests.** `TestUpgradedReplicasGetANewSecretUnlessTheyWouldLoseTheirData`, on nodes of 0.3.
`TestReplicasWithNoRecordMayDoWithoutAHostThatTheyNeverReached` and `TestReplicasSetAStandardOnlyIfEveryNodeTellsOfItsOwn`.
