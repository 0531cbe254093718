# J1028: behind the shipped HAProxy configuration, a node's orderly stop cuts the answer of an HTTP/2 client on a slow line

Found by a model testing programs and connectors from outside.

**How it showed.** A gateway with TLS stands behind deploy/haproxy.cfg. Go's default client asks for 900,000 bytes, over a line that `tc` holds to 1 Mbit/s. Once the
client has the 200, the gateway's node gets SIGTERM. It exits after 2.8 s, and the client's connection is reset after about 600,000 bytes. The answer is whole in
HTTP/1.1, and in HTTP/2 without HAProxy, where the node stays for 7.6 s.

**The promise.** A drain, a SIGTERM or a rolling restart loses no request.

**Cause,** by reading. HAProxy's sockets take the whole answer at once, so the stream is over for the node. A second after its GOAWAY, net/http calls
`h2Conn.Close` (internal/serve/gateway/h2conn.go), which closes the socket. The client still sends WINDOW_UPDATE as it reads. The node's kernel answers that with a
reset, and HAProxy drops what it had yet to deliver.

**Fix.** After a GOAWAY the gateway shuts only its sending side, and reads on until the client closes. It waits no longer than a reader at 8 KiB a second needs for what was
written, two minutes at most, and within `--drain-timeout`.

**Test.** `TestDrainResetsNoHTTP2ClientThatStillReads`. The case with HAProxy and a slowed line was not run again.

**Cost.** A client that has lately had a large answer, and does not close, holds up a drain for that time.
