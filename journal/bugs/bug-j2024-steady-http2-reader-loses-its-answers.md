# J2024: a client that reads steadily on a slow link loses nearly all its answers, if it asks for them at once in HTTP/2

Found by a model testing clients and connectors from outside.

**Steps.** On an idle cluster, ask a Node.js server for 40 pictures of 80 KB at once on one HTTP/2 connection, as a browser does, with wide
windows. Read at a steady 50 KB a second. After 33 s, 39 are reset with INTERNAL_ERROR, after their 200. At 20 KB a second, 28 of 30 of 60 KB
are. Four at a time on the faster link, all 40 arrive.

**Promise.** A client that keeps a large body moving is not dropped. A reader is dropped once it is 30 s behind a pace of 8 KiB a second
(docs/gateway.md), and this one reads at six times that.

**Cause.** Each request has an account of its own, whose deadline `Exchange.write` sets to `writeTimeout`. Only a finished write of that
stream, of up to 64 KiB, earns it time. net/http gives the streams turns, so each has a fortieth of the link and none finishes in time. The
connection's progress counts for none of them.

**Fix.** A whole answer's deadline moves on while its connection has bytes that a client at that pace may still be reading. All 40 then came.

**Test.** `TestAnswerInHTTP2WaitsWhileItsClientReadsOthers`.

**Cost.** An answer whose own reader has stopped can stay for ten minutes on a connection that is busy with others. It is still shed when memory runs short.
