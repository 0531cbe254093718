# F9: after a failover, `connection_limits` kept the fleet out

**Seen.** Drivers closed their silent connections, and every new one was refused for want of a permit.

**Cause.** The relay waited for the host's end too, since it could not tell a close from a half-close.

**Fix.** It asks the kernel whether the server still has its socket (`egress/abandoned.go`). If not, it waits only while the host takes bytes, and then 1 s. A host with a limit is probed,
and waited for as long as it answers, since it still counts the connection. `TCP_USER_TIMEOUT` was not used: it would also end connections that the server still wants.

**Test.** `TestClosedConnectionToASilentHostGivesUpItsPermit`.

**Cost, and what is left.** A host that is cut off may still count a connection whose permit has been given to another (J150). One that hangs while its kernel answers keeps its permits.

**Second reading.** Ran the reproduction, whose deploy is accepted and whose clones recover. A busy host that kept a closed connection for over 10 s, as a database does during a slow query, was given more than its limit, which the code before the fix never did. The permit now stays for as long as the host answers probes (`TestClosedConnectionKeepsItsPermitWhileItsHostHoldsIt`); a host that is cut off stays open as J150, since a node cannot tell that from a failover.
