# J602: a context that was never cancelled counted as cut off

**How it showed.** A handler dropped the `cancel` of `context.WithTimeout`. Each life reported hundreds of timers as cut off, and was replaced.

**Cause.** Every timer that a request leaves counted as work.

**Fix.** A context's timer is no work while the context has no children and no goroutine waits for it, since its firing would make nothing happen. If package `context` is not as the SDK mirrors it, all count as before.

**Test.** `TestDeadlineIsCountedOnlyIfSomethingWaitsForIt`, seen to fail.

**Cost.** None measured. A context whose child was forgotten too still counts.
