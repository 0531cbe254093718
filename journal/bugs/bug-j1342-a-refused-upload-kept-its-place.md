# J1342: an upload that its server had refused kept its place

**Found.** By a model trying to break the fix of [R9](bug-r9-an-early-answer-cut-the-upload.md), which had caused it. It was never
released.

**How it showed.** A Node.js server paused an upload and answered 413. Four such uploads took all its places, and a client that
sends before it reads hung.

**Cause.** The rest of a request could wait for all of `idle_timeout`.

**Fix.** After the answer a server has `timeout` for each read, and after a status of 400 or more either side has 1 s.

**Test.** `TestExchangeEndsOnceItsServerWantsNoMoreOfIt`.
