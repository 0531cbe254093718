# J633: the name of asyncpg's prepared statement was taken for an owner's id

**Seen.** Asynchronous SQLAlchemy 1.4 and 2.0 with asyncpg, without TLS, was refused: "two trial clones sent the same id with every request".

**Cause.** asyncpg numbers its statements, as in `__asyncpg_stmt_b__`. Clones go on from the parent's count, and a second start has another.

**Fix.** The comparison leaves those names out. Both versions then deployed, and their clones answered.

**Test.** `TestNameOfAPreparedStatementIsNoOwner`.

**Second reading.** A tester ran SQLAlchemy 1.4 with asyncpg on a cluster, with a streamed result too. It deploys and answers, and an id from start-up that is sent as a parameter is still refused. Nothing was found.
