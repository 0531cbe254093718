# J1523: a Node.js h2c server that answers first loses the end of confirmed uploads, with no fault at all

Found by a model testing the gateway from outside. It is a variant of R9. A server with `protocol: h2c` and `concurrency: 8`
answers 202 and reads on at 50 KB a second. 40 clients each send 300,000 bytes, get 202 and stay connected. In two runs, 19 and 22
uploads ended at 294,912 bytes. Twelve clients pass, and so do 40 in HTTP/1.1. A single upload loses its end too if its instance
is stopped, though the server lives on for 6 s.

**Promise.** Uploads pass through whole. A server may answer first and read on.

**Cause.** The exchange ends once the last DATA frame is written, when the server may have up to a window unread. `Pool.put` then
retires a connection if more than `concurrency` plus 8 are idle, and `terminate` closes them all. Node.js destroys a closed
session's streams with what they have buffered.

**Fix.** A connection that has lately carried a body stays open for as long as that needs at 1 KiB a second, up to two minutes, and at
a stop for a third of `grace`. Nothing on the wire shows how much of the last window has been read. A GOAWAY was
[wrong](bug-j1720-refused-upload-keeps-a-server-from-closing.md).

**Test.** `TestH2CServerReadsAnAnsweredBodyThoughItsConnectionIsNotKept`.

**Cost.** An instance has up to 1,024 such connections, and a server that waits for them ends later. gRPC calls do not count. What
a handler has not read by those times is still lost.
