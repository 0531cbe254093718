# J1705: behind PgBouncer in session mode, a `Conn` that listens through a stored function gets no notification

Found by a model testing the fixes from outside. It is a regression. A `Conn` runs `SELECT subscribe('prices')`, which has
`EXECUTE format('LISTEN %I', channel)`, and waits for a notification. It never comes. So it is with a `DO` block. At 675cce2a, or with a
plain `LISTEN`, it comes at once.

**Promise.** PgBouncer works, and `LISTEN` needs only session mode.

**Cause.** `escort.listens` is set only by a statement that begins with `LISTEN`. `TracesOf` sees the other kind, so the node opens its hold,
and PostgreSQL delivers no notification inside a transaction.

**Fix.** The hold asks the session whether it listens, and ends if so.

**Test.** `TestConnWithSettingsDoesAllThatPgxDoesBehindAPooler`.

**Cost.** Where the default isolation is above read committed, an idle `Conn`'s hold has a snapshot.
