# J751: orders went to the old database, since lifetimes of connections were ignored

**How it showed.** Found by a tester of the clients and connectors. A function had `SetConnMaxLifetime` of 2 s, and its address `pool_max_conn_lifetime`. After a switchover that left old connections open, all 60 confirmed orders went to the old database.

**Cause.** The node's sessions lasted an hour, whatever was asked. Closing a function's connection only gave its session back.

**Fix.** A session has the limits on age and idle time from its address, and each loan brings those of its `*sql.DB` or pool. A session that is past either is replaced before it is lent.
`SetMaxIdleConns(0)` gets a new session each time, and a pool that gives up a sound connection, as in `Reset`, none from before then. `forktree build` has package sql say which `*sql.DB` is connecting, so that this holds under `sql.Open` and wrappers.

**Tests.** `TestSessionLastsOnlyAsTheProgramOrTheAddressSays`, `TestPoolThatIsResetGetsNewSessions` and `TestLifetimeOfADatabaseOpenedByItsDriversNameHolds`, seen to fail.

**Cost.** The statement that meets an aged session waits for a new one. A session's call has two optional numbers, which an earlier node refuses. A `*sql.DB` or a pool that is opened anew may still get old sessions, within its limits; otherwise clones could share none.
