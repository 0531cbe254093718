# J456: SQLAlchemy's default pool and Django's lasting connections failed the deploy

**Seen.** Flask and FastAPI with `create_engine(url)`, and Django with `CONN_MAX_AGE`, were refused: a trial clone's sample got 500.

**Cause.** Neither checks a connection before it uses it, and the parent's are dead.

**Fix.** Both may replace an idle connection at any time. So Python's agent has them replace each of the parent's before its next use, for PostgreSQL and MySQL; a database in memory would be lost.
In the parent it marks those sockets, by their priority, and the deploy needs no sample that uses them. Calling the whole pool a known one was simpler, but would have let a bare connection beside it pass ([J141](bug-j141-connection-beside-a-pool.md)).

**Tests.** `TestPythonsUsualPoolsReplaceTheParentsConnections`, and `TestPoolThatIsKnownToCheckItsConnectionsNeedsNoExcuse`. There the pool without a ping now deploys, and two new cases are refused.
SQLAlchemy 1.4 and Django 3.2 were run. SQLAlchemy 2.0's pool was only read.

**Cost.** One `stat` as a connection leaves the pool, and one as it returns.

**Second reading.** Run: clones silently lost a start-up's `SET`, temporary table or open transaction, which had been refused before, and a Django job that tidies up only at its end got a dead connection. See [J630](bug-j630-session-lost-with-its-connection.md).
SQLAlchemy 2.0.52 was run too, with psycopg2 and with asynchronous psycopg, and is replaced rightly; with asyncpg it showed [J633](bug-j633-statement-name-taken-for-an-owner.md).
