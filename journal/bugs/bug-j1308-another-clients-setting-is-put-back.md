# J1308: behind PgBouncer, the node puts back a setting that another client has reset, so confirmed writes go to the wrong schema

Found by a model trying to break the fixes.

**How it showed.** PgBouncer has `pool_mode = transaction` and `default_pool_size = 1`. The schemas `public` and `archive` each have a table `orders`. Through the pooler,
`psql` runs `SET search_path = archive`. A Go function is deployed and runs `SELECT 1`, and `psql` then runs `RESET search_path`. After that the function and `psql`
insert ten rows each, in turn. In three runs of three, 19 were in `archive.orders`. With the default pool size that was so in two runs of four. None goes astray at
a219218a, or if the `RESET` comes before the deploy. It is a regression from the fix of J1031.

**The promise.** A session is cleaned before it is lent again, and results are pgx's. A `SET` in transaction mode is the other client's mistake, but its harm used to
end with the `RESET`.

**Cause.** `setUp` (internal/runtime/wasm/pgpool/session.go) takes all that is set in the pooler's session for the pooler's own, as J1031's page says. `clean` sets it
again after every loan, for as long as the node's session lasts, and the pooler lends the result to all its clients.

**Fix.** The node puts back only what it read from the same server session as the loan began, and no other client has had that session since. [The decision](../decisions/sessions-behind-a-pooler.md) has the options and the cost.

**Test.** `TestSettingThatAnotherClientOfAPoolerHasResetStaysReset`.
