# J2026: a node's orderly stop cuts a slow HTTP/2 client's answer, if that client has cancelled another request

Found by a model testing clients and connectors from outside. It is [J1028](bug-j1028-stop-cuts-a-slow-http2-answer.md) again.

**Steps.** Through a node with no instance, on one HTTP/2 connection, ask a Node.js server for a search of 15 s and for 130,000 bytes. Cancel the
search, and read at 12 KB a second. Send that node SIGTERM after 2 s. The connection is reset after about 91,000 bytes. With no cancelled request,
the answer comes whole. The client must send a frame, here WINDOW_UPDATE, while the answer's end is still in the node's kernel.

**Promise.** A drain, a SIGTERM or a rolling restart loses no request.

**Cause.** `h2Conn.Close` lingers only if `requests` is 0. A cancelled request counts until its function is done with it, though net/http has no
stream left and ends the connection in good order. So the socket is closed at once, and the client's next frame gets a reset.

**Fix.** A request no longer counts for its connection once [its handler has left it](bug-j2020-cancelled-requests-block-their-connection.md).

**Test.** `TestDrainResetsNoHTTP2ClientForARequestThatItHasCancelled`.
