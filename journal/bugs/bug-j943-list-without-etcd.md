# J943: `list` and `describe` did not say that etcd was away

**How it showed.** Through a node that was cut off, they showed a deleted function and denied a confirmed one, with no warning. Found by a tester.

**Cause.** They ignored the catalog's error in the node's answer.

**Fix.** They warn as the other lists do.

**Test.** `TestListAndDescribeWarnThatEtcdDoesNotAnswer`, which failed before.

Another tester ran the fix on real nodes, and did not break it.
