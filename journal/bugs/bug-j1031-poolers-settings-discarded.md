# J1031: a Go function's statement undoes PgBouncer's `connect_query`, so its own and other services' confirmed writes go to the wrong schema

Found by a model testing programs and connectors from outside.

**How it showed.** PgBouncer 1.18 has `pool_mode = transaction`, and `connect_query='SET search_path = shop'` on its database's line. The schemas `shop` and
`public` each have a table `orders`. Ten requests to a Go function each run `db.Exec("INSERT INTO orders ...")`, and then `psql` does so ten times through the same
pooler. All succeed. Only the first row is in `shop.orders`, and the other 19 are in `public.orders`. Without the function's statements, none of `psql`'s goes astray.

**The promise.** A Go function behaves as the same code does on a normal server, and results are pgx's. docs/databases.md allows for a pooler.

**Cause.** `session.clean` (internal/runtime/wasm/pgpool/session.go) sends `DISCARD ALL`, which also undoes what the pooler set when it opened the server's session.
The pooler does not set that again, and lends the session to all its clients. [J1020](bug-j1020-time-zone-lost-behind-a-pooler.md) comes from the same statement, but
here the setting is not in the address, so the node cannot take it from there. [J1022](bug-j1022-cleaning-misses-a-poolers-session.md) needs more cleaning, not less.

**Fix.** Behind a pooler the node resets nothing wholesale. It undoes what the loan changed, or has the pooler replace the session. [The decision](../decisions/sessions-behind-a-pooler.md) has the options and the cost.

**What failed.** A list of the parameters that PgBouncer tracks fixed only J1020. Setting again all that a new session had missed made-up names such as
`app.tenant`, which PostgreSQL does not list, and caused [J1308](bug-j1308-another-clients-setting-is-put-back.md).

**Tests.** `TestSettingsLastBehindAPooler` and `TestWhatALoanLeavesReachesNoOtherClientOfAPooler`.
