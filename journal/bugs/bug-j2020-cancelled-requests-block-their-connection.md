# J2020: cancelled requests keep their places on an HTTP/2 connection, and a purchase waits for their timeout

Found by a model testing clients and connectors from outside.

**Steps.** Deploy a Node.js search that takes 20 s, with `concurrency: 1000` and `timeout: 30s`, and a purchase with `timeout: 2s`. On one
HTTP/2 connection, send 50 searches and cancel them half a second later, five times. No stream is open then. A purchase on that connection
is answered after 27 s. On a new connection it takes 34 ms. Through a node that forwards the searches, it took 13 s for searches of 15 s.
A proxy or a gRPC channel carries many users' requests on one connection, and cancels for each who leaves.

**Promise.** An answer or an error comes within `deadline` + `timeout` + 1 s. A connection has up to 250 requests at once (docs/gateway.md).

**Cause.** `h2Conn.ServeHTTP` returns only when the server is done with a cancelled request, or at its `timeout` if it was told and closed
the connection (`hangUps.end`). net/http runs at most `MaxConcurrentStreams` handlers, and queues further requests with no limit in time.
The gateway does not see those, so no deadline applies. By reading, net/http ends the connection when 1,000 wait.

**Fix.** The request has a goroutine of its own, and the handler leaves it 100 ms after the stream has ended. The request stays in the node's budget until it is over, as in HTTP/1.
The 100 ms keep a bound on how fast a client can pile up requests by cancelling them.

**Test.** `TestCancelledRequestsThatStillRunHoldUpNoOtherOnTheirConnection`.

**Cost.** One more goroutine for each request in HTTP/2. On three cores of a busy machine, three turns of `h2load` gave 21,700 to 23,600 empty requests a second
before this and the later fixes of HTTP/2, and 19,100 to 27,300 after. Two of the three turns were about 12% slower.
