# J948: commands stuck to a node that alone lacked etcd

**How it showed.** With the first listed node cut from etcd, `rollback` failed with "etcd has no quorum", and so did `status`, though the next node was well. Found by a tester.

**Cause.** The client took the first node that answered a ping, and moved on only if it was lost.

**Fix.** If that node has not begun a change within a second, all listed nodes are asked, and the change goes to the first that reaches etcd. A status, or a list of revisions, windows or secrets, that comes with etcd's error is read again from such a node.

**Cost.** With etcd down and several nodes listed, those reads take a second longer. A change fails as soon as before.

**Test.** `TestCommandsPassOverANodeThatAloneLacksEtcd`, which failed before.

**Second reading.** With a first node that lacked etcd, a tester's `deploy`, `snapshot` and `rollback` each took effect once.
