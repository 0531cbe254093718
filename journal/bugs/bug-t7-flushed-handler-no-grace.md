# T7: a handler that had flushed its answer got no grace

**Found by.** A model testing Go functions and their calls from outside.

**How it showed.** A handler flushed its confirmation and saved the order 8 s later. The function was deleted meanwhile, the instance ended
at once, and nothing was logged.

**Cause.** The SDK skipped the grace if the only work was an open request, which it took for one that had got 504.

**Fix.** Only a handler that has had its grace and resisted interruption is not waited for. One that has not returned at the end is reported
as cut off.

**Test.** `TestHandlerThatWorksAfterItsAnswerGetsTheGrace`.

**Cost.** Such a stop may take the whole `grace`.
