# J1324: no node started on an external etcd that was restored from before a change of the join token

**Found by** a model trying to break the fixes.

**How it showed.** Save an external etcd, change the join token by the recipe, and discard the old one. Restore etcd, and start the
nodes, one with `--recover-catalog`. All exited with "this node's join token is not the cluster's".

**Cause.** The check from the fix of U4 went by the fingerprint that the restore had put back, before any loss was accepted.

**Fix.** A start that accepts the catalog, by either flag, also records its own fingerprint. Other nodes wait 5 s for that, as for any
acceptance. A stale node with the flag ends nobody, thanks to the fix of [J1325](bug-j1325-one-new-token-ends-all-nodes.md).

**Test.** `TestEtcdFromBeforeAChangeOfTheJoinTokenIsRecoveredWithoutTheOldOne`.

**Cost.** A node with a wrong token takes 5 s to exit.
