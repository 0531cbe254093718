# J1325: with an external etcd, one node that starts with a new join token ends every running node

Open. Found by a model trying to break the fixes.

**How it showed.** Four nodes use an external etcd, and serve a function. Restart one with a new join token, and the present one
as `--former-token-file`. The other three exit within seconds, with "this node's join token is not the cluster's". Both of two
runs showed it. At a219218a, or after a plain restart, the three go on selling.

**The promise.** None is strictly broken, since the recipe says to stop all nodes first. But a mistake on one machine used to
cost that machine, and now stops the cluster.

**The cause.** Since the fix of U4, `vet` records a new fingerprint without asking whether members still run under the former
one, and each of those ends at its next `audit`.

**Kept.** U4 was worse, and a node that went on under the former token would bring it back. No fix has been tried.
