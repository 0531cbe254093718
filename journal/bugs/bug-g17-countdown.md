# G17: a countdown on a request's ticker was dropped

**How it showed.** A goroutine counted ten ticks and then captured the payment. Of 1,000 orders as few as 594 were captured. It was logged,
and not counted.

**Cause.** An ending life gave up on such a ticker at its first tick with no call.

**Fix.** A ticker that a request left is work like any timer: it is waited for through the grace, and then counted as cut off.

**Tests.** `TestWorkThatARequestLeftIsFinishedBeforeTheEnd`, `TestWorkBeyondTheGraceIsCutOffAndNamed`.

**Cost and limits.** An endless loop that a request starts cannot be told from a countdown. It holds each life, and its share of the
quota, for the whole grace. The cut-off names it and says to start it in `init`. The usual case, a janitor or batcher that a
`sync.Once` starts on first use, is spared: the build edits package sync, and a ticker whose goroutine began inside a `Once` from the
snapshot is background (`TestLoopThatBeginsOnFirstUseIsBackground`).

**Second reading.** Ran go-cache, golang-lru, go-metrics and zap's buffer, each started by a request: every life was now counted as cut off,
the first three after most of its grace. Their loops are now background by name (`TestLoopOfAKnownLibraryIsBackground`). A program's own
such loop is open as J111.

**Third reading.** Only read the list of libraries, and ran its test; nothing was found.
