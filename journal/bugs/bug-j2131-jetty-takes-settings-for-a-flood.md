# J2131: Jetty takes the SETTINGS after each trailer for a flood, and uploads get 502

Found by a model testing h2c servers from outside. It came with bd9cddfd, the fix of [J2025](bug-j2025-refused-uploads-trailer-fails-a-purchase.md).

**Steps.** Deploy Jetty 9.4 with its default settings, `protocol: h2c` and `concurrency: 4`. Its handler reads the body and answers 200. Two clients upload
1 KB with a trailer, about 500 times a second together. In 10 s, 25 to 29 get 502 `bad_response`, and the log has "a request failed: unexpected EOF". With no
trailers, or with a219218a, all 5,000 get 200. No node or instance fails.

**Promise.** Trailers pass through (docs/streams.md). Only a failure of the instance, or a malformed answer, is a 502.

**Cause.** `conn.writeTrailer` sends an empty SETTINGS frame after every trailer. Jetty is known to count such frames, like pings, against a rate for each connection
(CVE-2019-9515), and to end the connection beyond it. The frame follows the request's end, so that request may have run. The GOAWAY itself was not captured.

**Fix.** That fix is undone, and the one in its place sends no frame of its own.

**Test.** J2025's. It has no Jetty, so the tester's case was run again by hand.
