# J743: a restart or a reset frees a place that the host still counts (open)

**Seen.** Found by a tester of the clients and connectors, who read it in the code beside [J740](bug-j740-permit-freed-with-its-instance.md). A node that starts again returns all its permits, though a database may still be running
statements on the old connections. Each restart can so exceed the limit by that node's part, until they end. A server's reset does the same for one connection, unless the host is PostgreSQL.

**Cause.** Only the socket shows when the host closes its side. It goes with the node's process, or with the reset.

**Options, none built.** The new process could look for the old sockets, but the kernel forgets them after a minute, and at a reboot. A fixed wait would cost every restart its places and still be too short for some statements.
A clean end in place of every reset would make half a stream look whole.

**Test.** `TestRestartedNodeKeepsThePlaceOfAConnectionThatItsHostHolds` shows the restart, as an expected failure.
