# J1706: behind PgBouncer, a role that may not read `pg_proc` cannot connect at all

Found by a model testing the fixes from outside. It is a regression. The database hides its functions' source with
`REVOKE SELECT ON pg_proc FROM PUBLIC`. Every statement then fails with "the server refused it with SQLSTATE 42501; check the database, and
the secret of that name". At 675cce2a it works.

**Promise.** PgBouncer works in session and in transaction mode. databases.md says that the node reads `pg_proc`, but the error does not lead there.

**Cause.** `pooler.meet` fails the connection if it cannot read the stored functions, and `pooler.clean` reads that table too.

**Fix.** The node takes functions that it cannot read to set anything.

**Test.** `TestRoleThatMayNotReadStoredFunctionsWorksBehindAPooler`.

**Cost.** Such a role needs a new connection for every loan.
