# J1343: a WebSocket that its server had closed kept its place

**Found.** By a model trying to break the fix of [R9](bug-r9-an-early-answer-cut-the-upload.md), which had caused it. It was never
released.

**How it showed.** Four silent clients kept all buyers out.

**Cause.** A close looks like a half-close until something is written.

**Fix.** After an early end, the node asks the kernel whether any process still has the server's socket.

**Test.** `TestExchangeEndsOnceItsServerWantsNoMoreOfIt`.
