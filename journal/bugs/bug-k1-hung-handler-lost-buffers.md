# K1: one handler that hung lost its instance's confirmed orders

**Found by.** A model that reproduced the admitted issue [J60](bug-j60-batcher-with-no-timer.md).

**How it showed.** A function sent orders in tens. After seven, one request slept for good. The instance was replaced, and the seven were
lost.

**Cause.** The only way to get a hung handler's place back was a new instance.

**Fix.** The handler alone is interrupted: its call fails, or a patch to Go's runtime makes it panic where it waits. Three other ways were
weighed and not built. Leaving it its place stops an instance with the default `concurrency` of 1. Running the next handler beside it breaks
programs that have no locks, and leaves its own locks held. `runtime.Goexit` would have a deferred function commit half a transaction, where
a panic has it roll back.

**Test.** `TestHandlerThatHangsIsInterruptedAlone`, `TestFlushHookGetsTheLockOfAHandlerThatHangs` and
`TestInstanceWhoseHandlersAllHangIsReplaced`. `TestBufferOutlastsARequestThatNeverReturns` is no longer an expected failure. Five tests of a
replacement used a sleep to cause it, and now use a wait that cannot be interrupted.

**Cost.** Another patch, which knows the layout of `Mutex` and `WaitGroup`, and was run only with Go 1.26.8. A handler that spins or waits
for a `Cond` or an `RWMutex` still costs its instance, 2 s later than before. An instance in which every handler hangs is replaced after
four rounds, and not one.
