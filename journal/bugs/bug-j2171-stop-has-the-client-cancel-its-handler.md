# J2171: a stop has the client close its connection, which cancels a handler that has answered

Found by a model testing the gateway from outside.

It was what remained of [J2132](bug-j2132-stop-cancels-a-handler-that-has-answered.md). It came back with 6f687f14, and a219218a has it too.

**Steps.** A Go function confirms an order after 3 s with a flushed answer of stated length, and saves it 2 s later, under the request's context. In HTTP/1.1,
order through a node that has no instance, on a connection that the client means to keep. Send that node SIGTERM before the answer. The 200 then
has `Connection: close`, the client obeys, the handler is cancelled, and the confirmed order is never saved, in 3 of 3 runs. It is saved with no stop,
after a flushed 204, and at 638c3154.

**Promise.** P28: a SIGTERM loses no request. A client that leaves cancels its request, but this one leaves only because the stop tells it to.

**Cause.** `endHead` sets `x.last` on a draining node, and `pieceWriter.copy` no longer completes a connection's last answer. It cannot tell a
client that asked for the close, as in J2170, from a node that did.

**Fix.** Only the client's own `Connection: close` keeps the request with its connection.

**Test.** `TestClientThatAStopTellsToCloseCancelsNoHandlerThatHasAnswered`.
