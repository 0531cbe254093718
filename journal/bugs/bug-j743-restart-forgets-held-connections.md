# J743: a restart or a reset frees a place that the host still counts (now an assumption)

**Seen.** Found by a tester of the clients and connectors, who read it in the code beside [J740](bug-j740-permit-freed-with-its-instance.md). A node that starts again returns all its permits, though a database may still be running
statements on the old connections. Each restart can so exceed the limit by that node's part, until they end. A server's reset does the same for one connection, unless the host is PostgreSQL.
So does a host that writes to a connection which the server has closed, and is reset for it; PostgreSQL may write 64 KiB.

**Cause.** Only the socket shows when the host closes its side. It goes with the node's process, or with the reset.

**Tried.** The new process looked in `/proc/net/tcp` for ownerless sockets to the host that were still closing, and counted each as a permit in use until it went. Under a limit of 1, with a host that never closed,
the second connection came 61 s after the kill, when the kernel forgot the socket. If the host wrote six bytes after the kill, the kernel reset the socket, and the second connection came after 0.5 s.
Nothing would be found after a reboot or in a new container either, and such a socket does not say whose it was, so other programs' would take places. That gives no bound, and was not kept.

**Options, not built.** A process that outlives the node could hold the sockets, but not through a reboot. Asking the database for its sessions needs credentials, which the node lacks for a server. A fixed wait would cost every restart its places and still be too short for some statements.
A clean end in place of every reset would make half a stream look whole.

**Test.** `TestRestartedNodeKeepsThePlaceOfAConnectionThatItsHostHolds` shows the restart, as an expected failure.

**Narrowed.** Under a limit, MySQL now gets a server's reset as a clean end too, as does PostgreSQL with [direct TLS](bug-j862-postgres-with-direct-tls.md). MySQL is known by its greeting, and its packets have lengths, so it cannot take half of one for the whole.
Against MariaDB, a reset freed the place after 1 ms with the statement still running; now that took 9.8 s, and none was. `TestOnlyADatabaseGetsAServersResetAsACleanEnd` failed before.
The cost is [J740](bug-j740-permit-freed-with-its-instance.md)'s: new connections are refused while the database holds the old ones. Nothing more was tried for the restart.

**A tester's try of that.** On real nodes a server reset 12 connections with statements running. Under a limit of 5 MariaDB saw 5, where it had seen 12. Direct TLS was not run.

**Now an assumption.** Since it has no fix, it left the known issues, and is stated with [its promise](../../docs/promises.md#connections-a-hosts-limit-holds-for-the-whole-cluster), with what an operator should do.
In place of the expected failure, `TestRestartedNodeKeepsItsNewConnectionsWithinTheLimit` has the same restart, and checks what does hold: the node gets its permit back, and refuses a second new connection.
