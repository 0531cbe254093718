# J2220: at a drain, a client that closes at once now and then cancels a handler that has answered

Found by a model testing the gateway from outside.

It was what remained of [J2171](bug-j2171-stop-has-the-client-cancel-its-handler.md). With a219218a every such order is lost.

**Steps.** A Go function confirms each order with a flushed answer of stated length, and saves it 0.2 s later, under the request's context. Drain a
node that has no instance, or send it SIGTERM, and order through it in HTTP/1.1. The answers say `Connection: close`, and the buyers close as soon as they
have them. On three shared cores, with the buyers on loopback, 0.3% to 6% of the confirmed orders were never saved, in 4 of 4 runs. None of 4,736 was lost when
the buyers closed 0.1 s later, and none of 4,546 with no drain. So it takes a client that is near, such as a balancer, or busy cores.

**Promise.** A drain or a SIGTERM loses no request (docs/operations.md).

**Cause.** `pieceWriter.copy` sets `complete` only after the write of the last piece has returned. `writePiece` sets it before, but only with `readsOn`. If the
client's close is noticed in between, `relay` closes the body, which cancels the handler.

**Fix.** `writePiece` sets it before the write, on the condition by which `copy` ends the answer. If that write fails, the request is still cancelled.
With the steps above, all of 5,835 orders were then saved at a drain, and all of 5,588 at a SIGTERM.

**Test.** `TestClientThatClosesAtOnceCancelsNoHandlerThatHasAnswered`, whose write returns only after the client has left.
