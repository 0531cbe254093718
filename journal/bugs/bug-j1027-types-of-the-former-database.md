# J1027: after `secret set` moves a function to a restored database, its statements fail with the former one's type numbers

Found by a model testing programs and connectors from outside.

**How it showed.** A table has a column of an enum type, and a Go function with `concurrency: 4` runs `db.Exec("INSERT INTO orders VALUES ($1)", "paid")` for four
clients. The database is copied with `pg_dump`, and `secret set` gives the copy's address. Of the next 80 orders, 4 fail with "cache lookup failed for type 16385":
one for each statement and connection of the instance. `QueryRow` and a `pgxpool.Pool` do the same. None fails if the copy is made with
`CREATE DATABASE ... TEMPLATE`, which keeps the numbers.

**The promise.** After `secret set` of a database's address, running instances use the new one at once. Results and errors are pgx's.

**Cause.** pgx keeps a statement's description with its connection, which in a function outlasts the node's sessions. `admit` (sdk/postgres/guard.go) empties that
cache only in a new instance, and the function is not told that the address has changed.

**Fix.** That of [T1](bug-t1-descriptions-outlive-the-schema.md), at no further cost.

**Test.** `TestStatementOutlivesTheNumberOfItsType`.
