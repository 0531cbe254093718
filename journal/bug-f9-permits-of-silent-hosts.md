# F9: after a failover, `connection_limits` kept the fleet out

**Seen.** Drivers closed their silent connections, and every new one was refused for want of a permit.

**Cause.** The relay waited for the host's end too, since it could not tell a close from a half-close.

**Fix.** It asks the kernel whether the server still has its socket (`egress/abandoned.go`). If not, it waits only while the host takes bytes, and then 1 s. A host with a limit that has acknowledged
the close gets 10 s, since it still counts the connection. `TCP_USER_TIMEOUT` was not used: it would also end connections that the server still wants.

**Test.** `TestClosedConnectionToASilentHostGivesUpItsPermit`.

**Cost, and what is left.** A host that is cut off, or ignores a close for 10 s, may still count a connection whose permit has been given to another.
