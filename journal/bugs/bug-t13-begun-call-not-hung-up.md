# T13: a call whose answer had begun was not hung up on

**Found by.** A model testing Go functions and their calls from outside.

**How it showed.** The callee flushed its head and stalled. The caller's handler, in `http.Get`, never returned, and its instance was
replaced.

**Cause.** The call's timer was stopped at the answer's head.

**Fix.** The request's running out of time also closes the answer's body, which aborts it.

**Test.** `TestATimeoutEndsTheCallsThatItsRequestWaitsForAndNoOthers`.

**Cost.** One more header on a Go handler's calls.
