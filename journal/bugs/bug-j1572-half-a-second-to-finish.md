# J1572: after a handler hung, a Go instance had half a second to take the order to finish

**Found by** a model looking for what was left of [K1](bug-k1-hung-handler-lost-buffers.md).

**How it showed.** An instance had three orders for its `OnFlush`, and a handler that hung. Its worker got no core for a second as it was replaced. It was killed, and the orders were lost.

**Cause.** A stop after a timeout assumed that the guest had been waited for already.

**Fix.** Every stop waits for `grace`, whatever its cause.

**Test.** `TestWorkerThatIsSlowToHearOfAHungHandlerStillFinishesItsWork`.

**Cost.** An instance that spins or stays frozen keeps its right for a `grace` longer.
