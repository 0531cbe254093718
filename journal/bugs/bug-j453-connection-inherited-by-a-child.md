# J453: a connection that a child had only inherited refused the deploy

**Seen.** Tornado with asyncpg and a `ProcessPoolExecutor` was refused for connections that a trial clone did not replace.

**Cause.** The executor's processes were forked after the pool had connected. They had its sockets, and never use or close them.

**Fix.** Two processes cannot speak on one connection. So one that a living process has closed since it was dead is that process's, and other copies do not count.

**Test.** `TestConnectionThatAChildHasOnlyInheritedNeedsNoExcuse`, which also has two programs that must still be refused.

**Second reading.** Run: without TLS two processes can take turns on one connection, and such a child now passes the deploy and fails in clones. That is [J631](bug-j631-child-that-shares-a-connection.md).
