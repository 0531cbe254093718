# J1343: a WebSocket that its server has closed keeps its place while the client is silent

**Found.** By a model trying to break the fixes. It is a regression: a219218a frees the place at once.

**How it showed.** A Node.js server with `quota: 1`, `concurrency: 4` and `streams: 0` destroys each WebSocket's socket after 0.5 s,
as a heartbeat does to a client that has vanished. Four clients connect, and neither send nor close. Every buyer then got 429 for
the 30 s of the test, though the server had no connection left. It passes if the clients close too.

**Promise.** Open streams never keep ordinary requests out, and any program runs correctly. `streams: 0` is to bound running
handlers, and none runs here.

**Cause.** Since 2eca2e93, the server's end of a WebSocket is taken for a half-close. `download.Next` then waits for the upload,
which notices a full close only at its next write. By the code, that leaves `idle_timeout`, 5 minutes by default.

**Fix.** After an early end, the node asks the kernel whether any process still has the server's socket.

**Test.** `TestExchangeEndsOnceItsServerWantsNoMoreOfIt`.
