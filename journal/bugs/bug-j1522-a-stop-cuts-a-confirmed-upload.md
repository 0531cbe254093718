# J1522: SIGTERM on the entry node cuts an upload that was sent in full and answered with 202

Found by a model testing the gateway from outside. It is a variant of R9. A server answers 202 and reads on at 100 KB a
second. A client sends all of 900 KB through another node, and gets its 202. That node gets SIGTERM and exits in 2 s. The server
can read only 262,144 bytes, and there is no `work_cut_off` event. An HTTP/1.1 server lost the last 88 KB of 5 MB. With no stop,
all arrives.

**Promise.** A drain or a SIGTERM loses no request. A server may answer first and read on.

**Cause.** `finishRequest` gives the rest of the request a place in the room for streams, which holds up no connection.
`Server.Drain` waits only for connections, and `Mesh.Drain` only for calls that the node serves and bytes that are queued. So
nothing waits for a forwarded request whose answer has ended, and the other node aborts it when the link closes.

**Fix.** `Mesh.Drain` waits until the body of each answered call has been sent. The node that has all of an answered call lets its
function read on when the link closes, so from then on the entry node may even be killed.

**Test.** `TestAnsweredCallGetsAllOfItsBodyThoughItsCallerStops`.

**Cost.** A stop waits for such a body, within `stream_grace` and `--drain-timeout`.
