# J785: a request that was hung up on paid the deploy's price

**How it showed.** A new instance's first request started a cache's reload and posted a charge. Its client hung up before the reload had ended, and the charge went out at the old price.
Since [J60](bug-j60-batcher-with-no-timer.md)'s fix lets a handler outlast its `timeout`, that did the same. Found by a tester of that fix.

**Cause.** A request waits for such a reload before its first write. The wait also ended with the request's context, which was taken to mean that nothing had changed.

**Fix.** If the wait is cut short with a reload still open, the write fails.

**Test.** `TestRequestThatIsHungUpOnBeforeTheFirstReloadEndsPaysNoOldPrice`. The hang-up was run again on real nodes, and nothing was charged.

**Cost.** That request fails even if the data has not changed. Nobody is waiting for its answer.

**Second reading.** A tester ran hang-ups on real nodes, with the charge made by the handler, by its goroutine, after a read, and with further tries, and a time-out. Nothing was charged, where the code before charged the old price after a plain hang-up.
Two cases with no hang-up did charge it, before the fix and after: a goroutine of the handler's goroutine, and a handler that sleeps until the reload has ended ([J61](bug-j61-caches-that-answer-while-they-reload.md)). After its own fix the first was run again, and held.
The new test passed three times under load.
