# J1830: behind PgBouncer in transaction mode, another client's `LISTEN` sends a function's confirmed writes to the wrong schema

Found by a model testing PostgreSQL behind a pooler from outside. It comes from the fix of [J1705](bug-j1705-listen-in-a-function-hears-nothing.md). Some requests take a
`Conn`, run `SET search_path = tenant`, and insert an order. Others insert with no setting. The function never listens. `psql` sends `LISTEN jobs` through
the same pooler eight times, as a job queue's library may, though it is of no use in that mode. 161 of 1,863 orders are then in the wrong schema. If `psql` sends `SELECT 1`, none is.

**Promise.** A `Conn` keeps one of the pooler's sessions until the node has undone its changes. A session is cleaned before it is lent again.

**Cause.** The hold asks `pg_listening_channels()`, and takes any row for the guest's own `LISTEN`. `escort.mustLetGo` then ends the hold. The `Conn` goes on in
other sessions, and its setting stays in the first, where later baselines count it as the pooler's own.

**Fix.** The hold asks only in a loan whose text, or a stored function that it leads to, may listen. A loan with a baseline also drops the session's channels as it begins,
as cleaning would at its end.

**Tests.** `TestAnotherClientsListenDoesNotFreeAPoolersSession`. `TestListenInAStoredFunctionHearsBehindAPooler` guards the other side.

**Cost.** A `LISTEN` by a function in C is not noticed, so that `Conn` hears only as it sends a statement.
