# S10: a server had 4,096 descriptors for 3,000 streams

**Found by** a model testing ordinary servers from outside.

**How it showed.** With a connection to a broker for each of 2,500 streams, a request got `EMFILE`.

**Cause.** The limit was fixed.

**Fix.** It is 4,096, and five for each stream and each place in `concurrency`, within the node's own limit.

**Test.** `TestServerHasDescriptorsForAConnectionOfEachStream`.

**Cost, and what failed.** A node whose own hard limit is below the warm-up's, by default 19,101, needs `CAP_SYS_RESOURCE` to restore a
clone.
