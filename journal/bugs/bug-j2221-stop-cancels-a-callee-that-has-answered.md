# J2221: a SIGTERM to a caller's node cancels a callee that has sent its whole answer

Found by a model testing the gateway from outside.

It is [J2132](bug-j2132-stop-cancels-a-handler-that-has-answered.md) for a call between functions, and a219218a has it too.

**Steps.** A Go function confirms an order with a flushed answer of stated length, or a flushed 204, and saves it 5 s later, under the request's context.
Its caller runs on another node. Order through the caller, and send the caller's node SIGTERM once the buyer has the 200. That node exits after 2 s, the callee
is cancelled, and the order is never saved, in 4 of 4 runs. It is saved with no stop, if the callee's node is the one that stops, or if the buyer orders from the
callee directly, through the node that stops. Those two stops take 5 s.

**Promise.** A drain or a SIGTERM loses no request (docs/operations.md), and the promises about requests hold for each call (docs/promises.md).

**Cause.** Calls enter by a `gateway.Server` of their own, which is never drained. So nothing waits for its `finishing`. The node's exit closes the link to the
callee's node, which cancels the request.

**Fix.** As its last step, a stop waits for that server's `finishing` too. The server is still not drained, so that nothing which is left has a call refused.
An answer counts from before its first byte, or a caller could end in the 50 ms before its rest is counted.

**Cost.** The stop lasts as long as the callee, up to `--drain-timeout` and 3 s. A callee that goes on beyond that is cancelled, as any request is.

**Test.** `TestStopOfACallersNodeWaitsForACalleeThatGoesOnAfterItsAnswer`.
