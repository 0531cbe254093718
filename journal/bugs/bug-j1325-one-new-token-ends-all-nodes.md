# J1325: with an external etcd, one node that started with a new join token ended every running node

**Found by** a model trying to break the fixes.

**How it showed.** Four nodes use an external etcd, and serve a function. Restart one with a new join token, and the present one
as `--former-token-file`. The other three exited within seconds, with "this node's join token is not the cluster's".

**Cause.** Since the fix of U4, a start recorded a new fingerprint without asking whether members still ran under the former one.

**Fix.** Before a starting node records its fingerprint, it dials every member. If one answers under another token, the node names
it, exits and changes nothing. That also covers the first fingerprint, at an upgrade.

**Test.** `TestJoinTokenDoesNotChangeWhileNodesRunUnderIt`.

**Cost and limits.** That start waits up to 4 s for silent members. One that it cannot reach still ends when it sees the change, since it
would otherwise honour void tokens.
