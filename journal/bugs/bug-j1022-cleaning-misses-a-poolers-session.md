# J1022: behind PgBouncer in transaction mode, a session is not cleaned, so one request's setting sends others' confirmed writes astray

Found by a model testing programs and connectors from outside.

**How it showed.** A Go function with `concurrency: 8` reaches PostgreSQL through PgBouncer 1.18 with `pool_mode = transaction`. The schemas `public` and
`archive` each have a table `orders`. One client asks 300 times for a report, which runs `SET search_path = archive` and a query in a transaction, and commits.
Three others each send 300 orders, which run `db.Exec("INSERT INTO orders ...")`. All 900 were confirmed, and in two runs 74 and 86 of them were in
`archive.orders`. In session mode none was.

**The promise.** A session is cleaned before it is lent again, and never passes between functions or releases. docs/databases.md and the refusal of a lone `SET`
both advise a transaction for it, and the only limit that the page names for a pooler is about `BEGIN`.

**Cause.** `session.clean` (internal/runtime/wasm/pgpool/session.go) sends `DISCARD ALL` after the commit. By then the pooler has given the server's session to
another client, and the cleaning may reach a different one. An ordinary program has the same trouble with such a pooler, but is promised no cleaning.

**Fix.** An empty transaction of the node's keeps the server's session until the loan has been cleaned. [The decision](../decisions/sessions-behind-a-pooler.md) has the options and the cost.

**Tests.** `TestWhatALoanLeavesReachesNoOtherClientOfAPooler`, `TestOrdersBesideReportsStayInTheirSchemaBehindAPooler` and `TestConnWithSettingsDoesAllThatPgxDoesBehindAPooler`.
