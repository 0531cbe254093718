# J1021: behind PgBouncer, a context that ends does not cancel its statement, which commits long afterwards

Found by a model testing programs and connectors from outside.

**How it showed.** A Go function reaches PostgreSQL through PgBouncer 1.18, with `database_connections: 2`. Another client holds five rows with
`SELECT ... FOR UPDATE`. Five requests each run an `UPDATE` of one of them by `db.ExecContext`, with a context of 500 ms, and get "deadline exceeded". 7 s later
`pg_stat_activity` still shows all five, and they commit when the lock goes. That was so in session mode and in transaction mode. None commits without the
pooler, or from an ordinary program with the same pgx and pooler.

**The promise.** A context that ends cancels its statement in the database.

**Cause.** `session.close` (internal/runtime/wasm/pgpool/session.go) calls `CloseWrite` before its first `CancelRequest`. PgBouncer drops a client at the end of
its input, and with it the key by which a request to cancel finds the server. PostgreSQL does not notice a closed connection while it runs a statement. pgx
itself cancels first, and closes afterwards.

**Fix.** The first request to cancel comes before the end of input. That costs a session which is given up one more connection.

**Test.** `TestCancellingReachesTheServerBehindAPooler`.
