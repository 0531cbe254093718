# J1547: after the upgrade, replicas whose start always fails an optional call never get a new secret

Open. Found at 675cce2a by a model testing the operator's tools from outside.

**How it showed.** On three nodes of a219218a, deploy a server with `secret_env` that tries an allowed host at start-up, is refused,
and carries on. Upgrade node by node, and set the secret. After 45 s it still answers with the former value, and the event says that
a call "could not be reached" and advises `forktree snapshot`. 2 runs of 2. If the nodes stay at 0.3, or the new version made the
deploy, the value changes.

**Promise.** A new secret gives a new revision, and replicas are allowed any failure that their deploy's trial had
(`docs/cloning.md`).

**Cause.** A revision of 0.3 has no `Start.Reads`. The fix of J1322 excuses odd statuses then, but not a failed connection.
Deploying again, as the changelog asks, ends it.

**Why it stays.** Nothing that 0.3 stored tells a call that always failed from a host that is down today, and excusing it would bring
[M1](bug-m1-rotation-during-an-outage.md) back for every upgraded server. A second start with the former secret fails in both cases.
So the running instances stay, and one `forktree snapshot` or deploy sets the standard.
`TestReplicasWithNoRecordMayDoWithoutAHostThatTheyNeverReached` is an expected failure.

**Not tried.** The upgrade restarts every replica, so the new nodes could record those starts. If no running replica has reached the host,
a rotation takes no data from any. The publisher would have to ask every node, for which there is no message.
