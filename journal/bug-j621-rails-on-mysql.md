# J621: every Rails server on MySQL was refused for a lock that it never takes

**Showed.** Rails with `mysql2` against MariaDB was refused, with or without TLS, for "a statement that takes an advisory lock". With `checked_connections` it answered rightly.

**Cause.** [J471](bug-j471-lock-that-rails-never-takes.md) watched only the gem `pg`, and a node never reads MySQL's protocol.

**Fix.** The agent watches `mysql2` too. Its notes are now kept for each port, so that one database's pool does not vouch for another's connections.

**Test.** `TestActiveRecordVouchesForItsOwnConnections`, against MariaDB. A lock, and a bare connection beside the pool, are still refused.

**Cost.** Trilogy is not watched, and still needs `checked_connections`.
