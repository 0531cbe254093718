# J141: a bare connection beside a checking pool passed the deploy

**Seen.** A server kept one connection outside its pool. The deploy passed, and each clone's first use of it failed.

**Cause.** One replaced connection was taken to vouch for all to that host, since the rest might be the pool's idle ones ([F21](bug-f21-dead-pooled-connections.md)).

**Fixed in part, by refusal.** A trial clone must now be seen to replace every one. So that a pool reaches its idle ones, the clone gets samples on all its lanes while its calls are slowed, until three rounds have replaced none.
Which workers get a sample is chance, so one that has replaced nothing is judged by the others.

**Test.** `TestBareConnectionBesideACheckingPoolIsRefused`, after the advice too, and for three harmless pools.

**Cost.** Four samples for each lane in a round, and at least 16, only while some connections are replaced and some are not. A pool that keeps more connections than the server's `concurrency`,
always hands out the latest and is not a known one needs `checked_connections`.

**Still open** (`TestBareConnectionBesideOneThatTheHookReplacesIsRefused`). Where a hook or a timer reconnects, the deploy only warns, and where the pool is a known one it says nothing. The sample need not use those pools,
and a server that has opened a new pool in its hook may keep the old one's sockets and never use them. From outside, such a socket and a bare one that only a buyer's request uses are the same. The failure is a failed call, as after a restart of the database.

Also run, three times each: gunicorn with 2 to 5 workers and up to 8 threads against PostgreSQL, with a connection for each thread or worker, and with psycopg2's pool and a check. All deployed.

**Second reading.** Run: pools of node-postgres, psycopg2, SQLAlchemy, redis-py and `database/sql` deploy. Asking for every connection to be replaced beside hooks and known pools was written and run too. It refused the bare connection in both, and also a hook that tries one connection of a checking pool, and SQLAlchemy with `pool_use_lifo`, so it was not kept.

**Given up,** after a run. Once more the hook's calls were made to excuse nothing. That refused the test's server, and also one whose hook opens a new connection and keeps the old one in a list that it never reads, which deploys today.
Both hold a dead socket that no trial clone touches. Only a later request shows which of them uses it.

**Closed by [the contract](../decisions/clone-contract-servers.md).** With its manifest unchanged the program runs as replicas, and is right. Under `clone:` the connection refuses the deploy, whatever the library. An author who lists its host under `checked_connections` all the same gets the failure; opening it in the `after_clone` hook is right.
`TestProgramsThatMisledTheOldChecks` takes the place of the tests above.
