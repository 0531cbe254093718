# J1702: requests whose goroutine needs a second transaction wait for each other beside a free connection, and fail

Found by a model testing the fixes from outside. It is a regression. Each request has a transaction, and waits for a goroutine
that runs a short one of its own, as under `errgroup`. With the default four connections, 6 of 12 such requests at once fail after 4 s with
"none of this node's 4 connections". At 675cce2a, or with no goroutine, all 12 succeed in 0.3 s.

**Promise.** To prevent deadlock, the last connection is kept for a request that already holds one.

**Cause.** Since b4b81dac, `slots.othersKeepTheRest` gives the last slot to a transaction only if the same goroutine holds another. So it stays
free until the others' `keptUntil` has passed, which is a quarter of `timeout` for each three requests.

**Fix.** A request that holds one session gets the last for any of its goroutines. The guest numbers the requests of a lane, so that a later one does not pass for it.

**Test.** `TestTheLastSlotGoesToAGoroutineThatATransactionMayWaitFor`.
