# G15: SetConnMaxLifetime made a function refuse most buyers

**How it showed.** With that line and any background ticker, three requests in four got 429, and each life reported a false cut-off.

**Cause.** Each life's first query started the cleaner of `database/sql`. Its far timer counted as a timeout that might end soon, so the
life held its quota for the whole grace.

**Fix.** The cleaner is known by name, and is no work. And no timer beyond the grace holds a life once calls, near timers and the loops'
last rounds are over: it is cut off at once.

**Tests.** `TestLoopsThatHoldNothingDoNotHoldAnEndingLife`, `TestTimerBeyondTheGraceIsNotWaitedFor`.

**Cost and limits.** A goroutine with a far timeout that waits for several more rounds of a loop is now cut off, and counted.

**Second reading.** Ran `SetConnMaxLifetime` and `SetConnMaxIdleTime` beside reloads and queues: idle lives ended within 0.1 s, with nothing
cut off.
The reproduction passed three times in four; the first run, on cores that other tests filled, gave half of its buyers 429 with nothing cut
off. Run again on three saturated cores, it refused 6% of the buyers before the setting was made at all. So four instances that lack processors are enough for that; the first run itself was not traced.
