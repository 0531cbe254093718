# J1825: after `secret set` has moved a Go function off a database that hangs, its statements fail for 5 s more

Found by a model testing PostgreSQL from outside. A function with a `timeout` of 2 s has idle sessions. The link to its database goes silent, and
`secret set` gives it a healthy one. For 5.0 s after that command has succeeded, every request fails with "none of this node's 4 connections". If the old
database still answers, the first request uses the new one.

**Promise.** After `secret set` of a database's address, running instances use the new one at once.

**Cause.** `pool.makeReady` closes the slot's old session before it connects, and `session.close` waits up to `tidyTimeout` for the old server to
let go. That keeps the bound as the server counts it, but the new address leads to another server. The wait begins only at a slot's next use.

**Fix.** Once somebody wants a session, each slot of a former address that nobody holds counts for 250 ms more at most, whether it is idle, or is being
cleaned, closed or opened.

**Test.** `TestNewAddressDoesNotWaitForADatabaseThatHangs`.

**Cost.** If both addresses lead to one server, and it takes longer than that to close a session, it briefly has more than `database_connections` from the node.
