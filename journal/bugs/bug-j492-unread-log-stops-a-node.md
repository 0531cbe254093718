# J492: a node stopped planning, or died, when its log was not read

**How it showed.** Four nodes logged into pipes whose reader paused, as a log daemon on a full or hung disk does. Once one node was killed, a `scale` ended with "no planner took the request up in time", and a deploy waited until the reader went on.
In the test, a node whose reader had ended did not come up at all.

**Cause.** Each line was written straight to standard error, also from the node's loop and for functions' output. A full pipe blocks that write, and Go ends a process whose standard error is a broken pipe.

**Fix** (`output/spool.go`). A line waits at most 50 ms to be written. After that lines queue, up to 4 MB, and the rest are dropped and counted in the log once it moves again. A node no longer dies of SIGPIPE.

**Tests.** `TestNodeWorksThoughItsLogIsNotRead` failed without it, both ways. `TestSpoolKeepsTheOrderAndCountsWhatDoesNotFit`.

**Cost.** A node that is killed while its log is behind loses the queued lines. One that stops waits up to 5 s for them.

**Second reading.** Only read: every return from `node` flushes, and a panic's trace goes straight to standard error. A panic or a second interrupt loses queued lines as a kill does, but only while the reader is over 50 ms behind.
