# J1304: a replica that listens on its host name is no longer at `localhost`


Found by a model trying to break the fixes.

**How it showed.** A Node.js server runs as replicas, and calls `listen(8080, process.env.HOSTNAME)`. One of its pages fetches `http://localhost:8080/api`. The deploy
passes, and that fetch fails with ECONNREFUSED. It works at a219218a, and with `0.0.0.0`. It is a regression from the fix of S1. A container with an address of its
own should refuse it too.

**The promise.** Revisions keep serving after an upgrade. The upgrade itself was not run, but the node writes `/etc/hosts` at each start, so by reading a published
revision changes with its node.

**Cause.** `launchReplica` (internal/runtime/process/cold.go) now gives the host name the private address in place of 127.0.0.1. The node's `Dial` tries both, so the
deploy notices nothing.

**Kept, as a cost of [S1](bug-s1-one-address-for-all-instances.md).** A name cannot lead both to an address of the replica's own and to
127.0.0.1, and repeated ids are worse than a refused connection, which shows at once. A container behaves the same. The changelog has
the upgrade step.
