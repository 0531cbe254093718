# J1341: a loop that a rehearsed request has started marks all later real orders as rehearsed

**Found.** By a model trying to break the fixes. It is a regression: a219218a charges all five orders.

**How it showed.** A Node.js shop keeps each request's `traceparent` in an `AsyncLocalStorage` and puts it on its calls, as tracing
libraries do. It queues orders, and the first order starts a `setInterval` that sends them to a callee. After a `rehearse` whose
request has a `traceparent`, 5 of 5 real orders reached the callee with `Forktree-Rehearsal: 1`, also 70 s after the rehearsal's
end. If a real order starts the loop, none is marked.

**Promise.** A callee gets the mark only for a call that is known to be a rehearsed request's, so it may skip the charge.
docs/rehearsing.md says that a trace marks calls at any later time, but not that a timer inherits one unasked.

**Cause.** Since 0d691381, `Passes.proofOf` takes a signed trace for proof, with no request open and no expiry. A timer inherits the
trace of the request that made it. By the code, a Go worker under `context.WithoutCancel` does the same; that was not run.

**Fix.** After the answer they give the mark only in an instance with no real buyers, and until a minute after the rehearsal. Otherwise they
give `Forktree-Maybe-Rehearsal`.

**Test.** `TestALoopThatARehearsedRequestBeganMarksNoRealOrder`.

**Cost.** It reopens part of V1, as [J1120](bug-j1120-trace-after-answer.md). Such a loop in an instance with no buyers can still mark real
orders that it takes from a shared queue during a rehearsal.
