# J1720: after one refused upload, a server in HTTP/2 cannot close, and loses its confirmed orders

Found by a model testing the fixes from outside. It is a regression. A Node.js server with `protocol: h2c` pauses an upload of
60 KB and answers 413. It confirms 20 orders, and on SIGTERM saves them in the callback of `server.close`. After `forktree delete`,
all 20 are lost. At 675cce2a, or with no upload, all are saved.

**Promise.** An instance keeps its memory until it stops, and then gets `grace` to save it.

**Cause.** Since d3d4c68d, `Pool.retire` only sends GOAWAY on a connection that has carried a body in the last two minutes, also at a
stop. Node.js keeps a session open while a stream has unread data, so the callback has not run when `grace` ends.

**Fix.** No GOAWAY is sent, and such connections are closed after a third of `grace`. To close them alone did not help: after a
GOAWAY, Node.js did not notice.

**Test.** `TestBodyThatIsNeverReadDoesNotKeepAnH2CServerFromEnding`.
