# J1916: after a flushed 204, the connection's next request waits for that handler, and a drain drops it

Found by a model testing the fixes from outside. It came with da92fad1, the fix of J1821.

**Steps.** Deploy a Go function with `timeout: 2s` and `stream_grace: 2s`, whose handler flushes a 204 and works on for 8 s. In
HTTP/1.1, read the 204 and send a purchase on the same connection. It is answered after 8 s. Do it again, and send the entry node
SIGTERM a second after the purchase. The connection is closed with no answer. On a connection of its own, or at 191e63c5, both
purchases get 200 at once.

**Promise.** A drain or a SIGTERM loses no request. Go's own server would make the purchase wait too.

**Cause.** `answerInPieces` keeps the connection until the handler returns, though the client has its whole answer and may send on.
When the stream is aborted, `endStream` closes the connection without reading the request that waits in it.

**Fix.** The handler goes on apart from the connection, as after an early answer to an upload.

**Test.** `TestHandlerGoesOnAfterAHeadWithNoBody`.
