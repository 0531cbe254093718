# J785: a request that was hung up on paid the deploy's price

**How it showed.** A new instance's first request started a cache's reload and posted a charge. Its client hung up before the reload had ended, and the charge went out at the old price.
Since [J60](bug-j60-batcher-with-no-timer.md)'s fix lets a handler outlast its `timeout`, that did the same. Found by a tester of that fix.

**Cause.** A request waits for such a reload before its first write. The wait also ended with the request's context, which was taken to mean that nothing had changed.

**Fix.** If the wait is cut short with a reload still open, the write fails.

**Test.** `TestRequestThatIsHungUpOnBeforeTheFirstReloadEndsPaysNoOldPrice`. The hang-up was run again on real nodes, and nothing was charged.

**Cost.** That request fails even if the data has not changed. Nobody is waiting for its answer.
