# J954: behind a pooler, a frozen node's transaction keeps its locks

**How it shows.** The server has no limit for a Go function's idle transaction there, so only the node can end it. In transaction mode a tester found most to have none. In session mode it comes from [J934](bug-j934-limit-left-on-a-poolers-session.md)'s fix,
since a client cannot tell the two modes apart. That fix stays: it ended other services' transactions with no fault at all.

**Fix.** Behind a pooler the node sends `SET LOCAL` when the server first reports a new transaction idle. It does not wait: the answer is read with that of the guest's
next statement, and dropped. So it costs a write and a statement, and no round trip. A direct session is as before.

**Options.**
- In the SDK, by adding to pgx's `BEGIN`: misses a transaction begun by hand, and every revision that is already published.
- On the node, by rewriting statements that begin with `BEGIN`: needs an SQL parser for comments, `START TRANSACTION`, the extended protocol and `COMMIT AND CHAIN`.
- After every statement: doubles the statements, and a simple query destroys the unnamed prepared statement between its Parse and its Bind.
- By the server's command tags and status (chosen): none of those faults.

**What is left.** A node that freezes while the opening statement is in flight has not yet sent the limit. After a plain `BEGIN`, which is what `BeginTx` sends, that
transaction holds no lock, only one of the pooler's connections. If one message both opens a transaction and takes locks, those are kept.

**Tried for real.** PgBouncer 1.18 in transaction mode, a limit of 3 s, and both nodes stopped with SIGSTOP while a request held an advisory lock: the lock was there after 2 s, and gone after 3.
The box office's orders worked through the same pooler.

**Tests.** `TestEachTransactionBehindAPoolerHasTheLimit` and `TestFrozenNodeHoldsNoLocksBehindAPooler`. The second used to look at the session's setting, which must stay unset, so no fix could
have passed it. It now leaves a transaction with a lock idle, and waits for the server to end it.
