# J1342: an upload that a server has paused and refused hangs its client, and keeps its place after the client has left

**Found.** By a model trying to break the fixes. It is a regression: a219218a shows none of this.

**How it showed.** A Node.js server reads 10 KB of a body, calls `request.pause()` and answers 413. It has `quota: 1` and
`concurrency: 4`.

- With `protocol: h2c`, an HTTP/1.1 client that sends 30 MB before it reads still hung after 25 s. Before, it had its 413 in 0.6 s.
- With `streams: 0` as well, four uploads of 900 KB each got their 413 and closed. Every buyer then got 429 for the 30 s of the test.
- With an HTTP/1.1 server and `streams: 0`, four uploads of 30 MB by curl had buyers refused for 5 s.

The first two pass if the server drains the body.

**Promise.** A request gets one response or an explicit error. A client that leaves cancels its request.

**Cause.** Since 2eca2e93, `download.Next` waits after an early end until the request is written or the watchdog cuts it, whatever
the status. The writer waits for a window that never opens, and `idle_timeout` is 5 minutes by default. `finishRequest` shortens
only the wait for an HTTP/2 client's bytes. It does not bound a server that reads no more, and a hang-up no longer closes the body.

**Fix.** After the answer a server has `timeout` for each read, and after a status of 400 or more either side has 1 s.

**Test.** `TestExchangeEndsOnceItsServerWantsNoMoreOfIt`.
