# J2132: a SIGTERM to the entry node cancels a handler that has sent its whole answer

Found by a model testing the gateway from outside. It came with 9adaf7a9, the fix of [J2023](bug-j2023-request-waits-behind-a-whole-answer.md).

**Steps.** A Go function confirms an order with a flushed answer of stated length, and saves it 5 s later, under the request's context. In HTTP/1.1, order
through a node that has no instance, keep the connection, and send that node SIGTERM. It exits after 1.8 s, the handler is cancelled, and the confirmed
order is never saved. With a219218a the stop takes 5.1 s and the order is saved. It is also saved with no stop, or if the instance's own node
is the one that stops. After a flushed 204 it is cancelled with a219218a too.

**Promise.** A drain or a SIGTERM loses no request, and streams go on for `stream_grace` at a drain (docs/operations.md, docs/streams.md). The client has not left.

**Cause.** `finishRequest` moves the handler's rest off the connection after 50 ms. `Server.Drain` waits only for connections, so nothing
holds the node for it. The exit closes the link to the instance's node, which cancels the request.

**Fix.** The stop waits for those rests too, within `stream_grace` as for any stream. That covers a flushed 204 as well.

**Test.** `TestDrainWaitsForAHandlerThatGoesOnAfterItsAnswer`.
