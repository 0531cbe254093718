# J1710: behind PgBouncer, rows that a `Conn` copies in get the time of its statement before

Found by a model testing the fixes from outside. It is a regression. A `Conn` takes an advisory lock, is idle for 3 s, and sends
`COPY ... FROM STDIN` by `PgConn().CopyFrom`. A column with `DEFAULT now()` is stored 3 s early. At 675cce2a, or with no lock, it is right.

**Promise.** Arguments, results and errors are pgx's.

**Cause.** `escort.beginTurn` runs a lone `COPY` inside the hold, and `now()` is the start of that transaction, however long ago that was.

**Fix.** The hold is begun afresh just before the `COPY`.

**Test.** `TestCopyOnAConnThatWasIdleHasItsOwnTimeBehindAPooler`.
