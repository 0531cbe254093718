# J751: orders went to the old database, since lifetimes of connections were ignored

**How it showed.** Found by a tester of the clients and connectors. A function had `SetConnMaxLifetime` of 2 s, and its address `pool_max_conn_lifetime`. After a switchover that left old connections open, all 60 confirmed orders went to the old database.

**Cause.** The node's sessions lasted an hour, whatever was asked. Closing a function's connection only gave its session back.

**Fix.** A session has the limits on age and idle time from its address, and each loan brings those of its `*sql.DB` or pool. A session that is past either is replaced before it is lent.
`SetMaxIdleConns(0)` gets a new session each time, and a pool that gives up a sound connection, as in `Reset`, none from before then. `forktree build` has package sql say which `*sql.DB` is connecting, so that this holds under `sql.Open` and wrappers.

**Tests.** `TestSessionLastsOnlyAsTheProgramOrTheAddressSays`, `TestPoolThatIsResetGetsNewSessions` and `TestLifetimeOfADatabaseOpenedByItsDriversNameHolds`, seen to fail.

**Cost.** The statement that meets an aged session waits for a new one. A session's call has two optional numbers, which an earlier node refuses. A `*sql.DB` or a pool that is opened anew may still get old sessions, within its limits; otherwise clones could share none.

**Second reading.** A tester ran the first case, which now passes, and counters under locks of transactions and of sessions, with 16 lives and lifetimes down to none. No update was lost, `database_connections` held, and limits of minutes replaced no session.
With `SetMaxIdleConns(0)`, requests fell to a third. It found that `Reset` holds only if the pool has an idle connection: an old session was lent in each new life, in 35 of 37 tries while the connection was acquired, and in 13 of 55 straight after a statement.
Before the fix it always was. The test of `Reset` waits for the close, and so misses that. The tests that changed are as strict as before, and the new ones passed 12 to 40 times each on busy processors.

**Fixed since.** The SDK heard of `Reset` only when the pool closed an idle connection, which it does in a goroutine.
Each loan now reads the pool's count of resets, by reflection. `TestResetHoldsThoughThePoolHasNoIdleConnection`, seen to fail. A `Reset` at start-up that no statement follows makes each life replace the sessions that it meets, once.

The same tester's finds in HTTP calls are on [J750's page](bug-j750-settings-for-connections-dropped.md), among them that only 512 `DisableKeepAlives` calls run at once on one node, under HTTP/2 too, and the rest wait. Sessions do not count towards those 512.

**Third reading.** A tester ran `Reset` on a local cluster with the pool empty, idle, just used and with a connection acquired, and no old session was lent in 92 tries. A counter stayed exact through an upgrade node by node, and the new test passed 15 times on busy processors.
