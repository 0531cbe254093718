# J150: places were given away while a host that was cut off still counted them

**Seen.** A node lost its way to a limited host, and its server closed a connection. A second later another node could have the permit, though the host had not heard of the close.

**Cause.** Silence was taken for a failover ([F9](bug-f9-permits-of-silent-hosts.md)). The two differ after all: after a failover a new connection is answered.

**Fix.** A permit is kept unless the host has ended the connection too (`egress/unheard.go`). The node then begins handshakes from the old connection's port until one is answered. A host that still has
the old connection answers such a SYN with its old numbers and is sent a reset, so success shows that it is gone there. If only another port is answered, the old way has failed for good, and the permit is freed.
No handshake is completed, so the host's program has nothing more to count. This also covers a server that resets its connection, and an instance that ends.

**Test.** `TestHostThatIsCutOffStillHasItsLimit` ends a connection in those four ways, and checks the host's side once the permits are back. `TestClosedConnectionToASilentHostGivesUpItsPermit` is unchanged.

**Cost.** After a failover a permit with unsent bytes comes back later. At first those bytes were dropped after 10 s, which was [J310](bug-j310-last-bytes-were-dropped.md).
A node that stays cut off keeps its permits. If a firewall drops just the old connection for good, no packet can tell the host, and it counts that one until its own keep-alive ends it.

**What failed.** Bounding the resending only when the server closed missed instances that were killed; the test's look at the host's side found that.

**Second reading.** Run: a cut of 15 s lost what a server had sent just before it closed its connection (J310). The knocks were only read.
