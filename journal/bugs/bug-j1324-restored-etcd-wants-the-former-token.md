# J1324: no node starts on an external etcd that is restored from before a change of the join token

Open. Found by a model trying to break the fixes.

**How it showed.** Three nodes use an external etcd. Deploy a server, and save etcd. Change the join token by the recipe, and
discard the old one once `status` succeeds. Stop the nodes, restore etcd, and start them, one with `--recover-catalog`. All exit
with "this node's join token is not the cluster's", though all have the same token, and their stored copies are under it. Both of
two runs showed it. At a219218a, or with a backup from after the change, the function serves again.

**The promise.** After a change of the join token the old one is not needed, and a restore brings functions back.

**The cause.** `checkJoinToken`, from the fix of U4, goes by the fingerprint in etcd, which the restore has put back. It runs
before any loss is accepted, and only the former token itself overrules it.

**Kept.** U4 was worse, since void tokens could command the cluster. `etcdctl del /forktree/join-token` should let the nodes start. Letting
`--recover-catalog` overrule the fingerprint was not built: with [J1325](bug-j1325-one-new-token-ends-all-nodes.md), one stale node that has
the flag would end all the others.
