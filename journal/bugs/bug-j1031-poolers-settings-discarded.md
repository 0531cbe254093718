# J1031: a Go function's statement undoes PgBouncer's `connect_query`, so its own and other services' confirmed writes go to the wrong schema

Found by a model testing programs and connectors from outside.

**How it showed.** PgBouncer 1.18 has `pool_mode = transaction`, and `connect_query='SET search_path = shop'` on its database's line. The schemas `shop` and
`public` each have a table `orders`. Ten requests to a Go function each run `db.Exec("INSERT INTO orders ...")`, and then `psql` does so ten times through the same
pooler. All succeed. Only the first row is in `shop.orders`, and the other 19 are in `public.orders`. Without the function's statements, none of `psql`'s goes astray.

**The promise.** A Go function behaves as the same code does on a normal server, and results are pgx's. docs/databases.md allows for a pooler.

**Cause.** `session.clean` (internal/runtime/wasm/pgpool/session.go) sends `DISCARD ALL`, which also undoes what the pooler set when it opened the server's session.
The pooler does not set that again, and lends the session to all its clients. [J1020](bug-j1020-time-zone-lost-behind-a-pooler.md) comes from the same statement, but
here the setting is not in the address, so the node cannot take it from there. [J1022](bug-j1022-cleaning-misses-a-poolers-session.md) needs more cleaning, not less.

**Fix.** Behind a pooler the node asks a new session for its role and for all that has been `SET` there, and sets those again after
each `DISCARD ALL`. A list of the parameters that PgBouncer tracks was tried first, and fixed only J1020. PostgreSQL does not list
settings with made-up names, such as `app.tenant`, so one of those in a `connect_query` is still lost. A setting that another client
has left in the pooler's session is taken for the pooler's.

**Test.** `TestSettingsLastBehindAPooler`.
