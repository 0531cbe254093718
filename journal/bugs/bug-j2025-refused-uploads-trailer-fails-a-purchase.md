# J2025: a refused upload's trailer gives another client's purchase a 502, behind a Go h2c server

Found by a model testing clients and connectors from outside. It is [J1914](bug-j1914-late-trailer-ends-the-connection.md) on the node's other side.

**Steps.** Deploy a server of package http with `protocol: h2c`, which answers uploads with 401 and does not read them. Four clients upload 40 KB
with a trailer, and four others buy. Within ten purchases one gets 502 `bad_response`, and the log has "the server ended the connection with
PROTOCOL_ERROR". With no trailers, 22,191 purchases all get 200. No node or instance fails.

**Promise.** A connection to the server carries one request at a time, so that no client spoils another's, and trailers pass through
(docs/streams.md). Only a failure of the instance, or a malformed answer, is a 502.

**Cause.** The server answers and resets the stream. `Stream.WriteEnd` sends the trailer before that reset has been read, and net/http ends the
connection for a HEADERS frame on a closed stream. The node has by then put the connection back, since both halves were whole, and the next
request takes it. `conn.take` does not send that again, as the GOAWAY has an error's code.

**Fix.** If the server has reset a stream that had a trailer, the node believes its GOAWAY with PROTOCOL_ERROR, and sends a request that this leaves out again on a new connection.
As after any refusal, that fails for a streamed upload of which the node no longer has the start. A first fix caused [J2131](bug-j2131-jetty-takes-settings-for-a-flood.md).
To close each such connection could cost a Node.js handler a body that it is still reading.

**Test.** `TestRequestBehindATrailerThatEndsItsConnectionCanBeSentAgain`.
