# J602: a context that was never cancelled counted as cut off

**How it showed.** A handler dropped the `cancel` of `context.WithTimeout`. Each life reported hundreds of timers as cut off, and was replaced.

**Cause.** Every timer that a request leaves counted as work.

**Fix.** A context's timer is no work while the context has no children and no goroutine waits for it, since its firing would make nothing happen. If package `context` is not as the SDK mirrors it, all count as before.

**Test.** `TestDeadlineIsCountedOnlyIfSomethingWaitsForIt`, seen to fail.

**Cost.** None measured. A context whose child was forgotten too still counts.

**Second reading.** A tester ended lives on a cluster while work hung on a context's deadline in eight ways: a receive, a `select`, `AfterFunc`, a child, a receive after a sleep or after a call, and polling by sleeps or by a ticker. Each did its work once. Nothing was found.
