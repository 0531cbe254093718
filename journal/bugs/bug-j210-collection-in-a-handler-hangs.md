# J210: runtime.GC in a handler never returned

**How it showed.** While [collections were being measured](bug-j60-batcher-with-no-timer.md), a handler that called `runtime.GC` ran past its timeout.

**Cause.** The collector's workers are not among the runnable goroutines, so the SDK asked the host to wait.

**Fix.** It does not wait while a collection is marking.

**Test.** `TestHandlerMayCollectGarbage`.

**Cost.** The instance spun until the marking was over. [Now it marks meanwhile](../decisions/old-generation.md).

**Second reading.** Ran collections beside twelve goroutines that select, and 1,600 timers. That hung before the fix, and now gives the right sums.
