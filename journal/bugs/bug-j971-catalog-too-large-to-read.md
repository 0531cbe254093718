# J971: deploys could make the catalog too large for any node to start

**How it showed.** After 285 deploys of 95 functions with samples of 250 KiB, the fleet's records took 73 MB. Running nodes went on, but none could start again. Found by a tester.

**Cause.** A node reads those records in one answer, and took 64 MiB at most. Nothing bounded their sum but etcd's quota.

**Fix.** A node takes whatever etcd can send, and as much from a peer.

**Test.** `TestNodeJoinsACatalogOfAnySizeThatEtcdTook`, which failed before.

**What is left.** By reading, the answer must still arrive within 40 s.

The tester's case was run again, and all nodes started.
