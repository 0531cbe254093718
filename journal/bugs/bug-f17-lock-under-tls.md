# F17: under TLS every clone thought that it held the advisory lock

**Showed.** Four clones answered as the leader, and the database had granted no lock.

**Cause.** Locks were found by reading statements, which stops at the handshake.

**Fix, by refusal.** A server is refused if it had a connection to PostgreSQL or MySQL open that could not be read, and has a statement for a session's lock in its memory.
That holds also if it notices the closing. One that goes on holding the connection is [refused for that](bug-f21-dead-pooled-connections.md) anyway.

**Test.** `TestLockThatTLSHidesIsRefused`, against a stand-in for the database.

**Cost.** A server with TLS whose migrations took such a lock, and released it, needs `checked_connections`.

**Second reading.** Ran a Go server with pgx against PostgreSQL under TLS. It was refused in two runs and passed in a third, since its statement is a constant of the program and was on the heap only as garbage. Programs' constants are now searched too (`TestLockThatTLSHidesIsRefused`), so a Go server with TLS that links a migration library with such a lock needs `checked_connections`.

**Third reading.** Only read the search of constants; nothing was found beyond the cost above.
