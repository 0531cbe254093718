# J2080: a transaction that reads a large result slowly loses its connection

Open. It is what remains of [J1828](bug-j1828-steady-reader-taken-for-a-frozen-node.md). A model testing the fixes from outside saw it, and the one that fixed
[J1935](bug-j1935-steady-reader-is-ended.md) measured it. The manual had promised that 64 KiB within `timeout` plus `grace` is enough.

**How it shows.** A Go function reads 30 MB in a transaction, as rows or with `COPY`, under a limit of 6 s. The MTU is 1500.

| Read within each limit | Direct | Through PgBouncer, over TCP |
|---|---|---|
| 90 or 120 KB | lost | lost |
| 180 to 600 KB | commits | lost |
| 2.4 MB | commits | commits |

**Cause.** `tcp_user_timeout` ends a session whose window stays shut, and that is all that frees the locks of a node that [freezes over a large result](bug-t9-frozen-reader-keeps-locks.md).
Linux opens a window only when much of the buffer is free. Behind a pooler the window is the pooler's, which reads on only when much of its own buffer towards the node has left.

**Tried.** The node's buffer was narrowed to 32 KiB in place of 128. At 120 KB both direct readers then committed, but at 90 KB one still failed. With an MTU of 65,536 a `COPY`
failed at 180 KB, and behind PgBouncer 9 of 10 readers under 2.4 MB failed as before. It was not kept.

**Not built.** The node could read ahead, but would have to keep the whole result, and any bound on that brings the fault back for a larger one. The server reads
nothing while it sends, so no statement can renew the timer. To leave the timer out would let a frozen node keep its locks.

**Test.** `TestSteadyReaderBehindAProxyDoesNotPassForAFrozenNode` is the expected failure.
