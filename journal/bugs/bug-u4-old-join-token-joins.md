# U4: a node with a former join token joined an external etcd

**Found by** a model testing the operator's tools from outside.

**How it showed.** A node that was down during a change of the join token joined afterwards. A void admin token deleted a function through it.

**Cause.** Nothing in the catalog said which join token was the cluster's.

**Fix.** An external etcd holds the token's fingerprint. Only a starting node that has the recorded token as its former one changes it. Any other node exits, a running one within 2 s.

**Test.** `TestExternalEtcdAdmitsOnlyNodesWithTheClustersJoinToken`.

**Cost and limits.** An operator who has lost the join token must delete that record.
