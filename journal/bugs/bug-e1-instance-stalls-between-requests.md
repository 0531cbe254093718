# E1: an instance that stalled between two requests was lost for good

**How it showed.** A request that lay in an instance's tray for its whole `timeout` got a closed connection. The instance stayed busy, kept its right and was counted by `status`.

**Cause.** `collect` made an error from the cause of a death that had not happened. Printing it panicked in `Pool.Run`, before the release, and the gateway recovered and hung up.

**Fix.** The request ends as not started, and the instance is abandoned as after any timeout. For the class: the pool releases instances, places in the queue, shares and locks in deferred calls,
a panic under a WebAssembly request kills the instance and passes its turn on, and the gateway answers 500 `internal_error`. Every place that recovers from a bug tells `panics.Report`,
which ends a test's own process. `clustertest` and `forktree bench` search the nodes' logs for it, and for package http's line.

**Tests.** `TestFollowerAtAnInstanceThatStallsBetweenRequestsHasNotStarted`, `TestAnErrorThatCannotBePrintedCostsOneInstance`, `TestAPanicInTheGatewayIsAnsweredAndHoldsNothing`,
`TestARecoveredPanicFailsTheTestThatMeetsIt`. The case that first showed it was run again on real nodes, and passed.

**Left.** The deferred calls were read, not each provoked. A panic in the middle of a pool's own counting can still leave a count wrong.

**Second reading.** The deferred calls were only read, and the gateway's tests run; nothing was found. The three older panic tests, which now panic with `panics.ErrOnPurpose`, check what they did before.
