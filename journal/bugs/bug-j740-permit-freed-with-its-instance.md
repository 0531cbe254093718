# J740: an instance that ended freed places that its host still counted

**Seen.** Found by a tester of the clients and connectors. A row was locked for a minute, requests timed out, and their instances were replaced. PostgreSQL came to have 58 connections under a limit of 4.

**Cause.** The relay closed every connection 2 s after its instance ended, which cut short the wait for a host that still answers. A server's reset freed the permit at once, and the kernel sends one for a killed server with unread bytes.

**Fix.** The wait goes on after the instance ([J741](bug-j741-last-bytes-cut-after-an-exit.md)). So that a host which never closes cannot keep a permit for good, the connection is reset and logged after an hour.
Under a limit, PostgreSQL gets a server's reset as a clean end, so that its own close can be seen. Its messages have lengths, and it treats both alike. Other hosts might take half a stream for the whole, and still get the reset.

**Test.** Both cases of `TestPermitIsKeptWhileAHostHoldsTheConnectionOfAnInstanceThatEnded` failed before. No test waits for the hour.

**Cost.** New instances are refused connections while the database holds the old ones, which is what the limit asks for. [J743](bug-j743-restart-forgets-held-connections.md) is what remains.

**Second reading.** A tester reran the first case, which stayed at 4. Four deploys and five rounds of scale-in under a limit left no connection or descriptor behind. The test passed four times on overloaded cores; the hour was only read.
A statement that sent two notices after its instance had ended was still reset, and lost its place: PostgreSQL had 8 connections under a limit of 2, as before the fix.
One cost is new: a node that stopped during statements of 25 s kept their places, and the fleet was still refused 40 s after they had ended.
They come back when it restarts, or with `forktree node remove`. To return them at the stop would exceed the limit.

**Second fix.** The relay could not pass the second notice on, and so reset the connection. Under a limit it now discards what PostgreSQL sends to a server that has gone, and waits for its close; the tester's count stays at 2.
After 64 KiB it still resets the connection, which stops a large result at its next write. `TestPostgresThatWritesToAServerThatHasGoneIsWaitedFor` failed before.
The cost is that such a statement runs on, with its locks, as a silent one does. On a plain server its third notice would end it.

**Reading of the second fix.** A tester reran the statement with notices on real nodes, and the count stayed at 2. The bound of 64 KiB was only read, and nothing new was found. The new test passed 15 times under load.
