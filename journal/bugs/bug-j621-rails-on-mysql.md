# J621: every Rails server on MySQL was refused for a lock that it never takes

**Showed.** Rails with `mysql2` against MariaDB was refused, with or without TLS, for "a statement that takes an advisory lock". With `checked_connections` it answered rightly.

**Cause.** [J471](bug-j471-lock-that-rails-never-takes.md) watched only the gem `pg`, and a node never reads MySQL's protocol.

**Fix.** The agent watches `mysql2` too. Its notes are now kept for each port, so that one database's pool does not vouch for another's connections.

**Test.** `TestActiveRecordVouchesForItsOwnConnections`, against MariaDB. A lock, and a bare connection beside the pool, are still refused.

**Cost.** Trilogy is not watched, and still needs `checked_connections`.

**Second reading.** A tester ran it on a cluster, with one find, which the fix caused. Locks were looked for only on port 3306, but the agent's note excuses any port. So on another, a server that held `GET_LOCK` deployed, and both clones said that they led while nobody had the lock. Before the fix it was refused. That became [J760](bug-j760-mysql-on-another-port.md).
