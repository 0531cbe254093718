# J1935: a transaction that reads its rows steadily is ended as idle

Found by a model testing the fixes from outside. 191e63c5 has it too. With `timeout` and `grace` of 6 s together, a streaming Go handler reads 1 MB in a transaction
at 100 KB a second. All rows come, and `Commit` fails with 25P03. Read at once, it commits.

**Promise.** databases.md: a transaction is ended if it is idle for that long, or reads under 64 KiB in that time.

**Cause.** The rest of the result is in the sockets' buffers, so PostgreSQL counts the transaction as idle while the guest reads on.

**Fix.** As the guest reads, the node sends a Sync, at most 32 times within the limit, and hides its answer. The server then counts anew. A frozen node or a guest
that has stopped sends none, so its locks go as before. A Flush would have stopped the server's timer for good. None follows a `COPY` that may be to the server, which would
ignore it. PgBouncer does not count one that follows a `COPY` from the server, so there the guest's turn ends only with the last Sync's answer.

**Tests.** `TestTransactionThatIsStillReadingIsNotIdle` failed in its four cases. `TestServerEndsTheTransactionOfANodeThatFreezesAfterReadingSlowly` and
`TestNoNudgeFollowsACopyThatMayBeToTheServer` guard the other side. On real nodes rows and `COPY` of 1 MB now commit, behind PgBouncer too.

**Cost.** Five bytes each way, only while a transaction reads slowly. A text of several statements with a `COPY` among them gets no Sync.
A result that the buffers cannot hold meets another timer, which is [J2080](bug-j2080-slow-reader-of-a-large-result.md).
