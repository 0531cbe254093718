# J204: a batcher that shared a helper with a reload got no last round

**How it showed.** `sdk.AfterClone` started a reload and an hourly batcher through one helper. None of 15 sales was stored, and nothing was counted.

**Cause.** A hook's loop was named by its code, so the batcher was taken for the reload, and so for [a job](bug-j113-jobs-ran-as-each-life-ended.md).

**Fix.** Each goroutine or `time.AfterFunc` that waits for a timer after start-up or the hooks is a loop of its own, named by its code, its period and its order among those that are alike.
Whatever it starts inherits the name, as a profiler label; the build makes `time.AfterFunc` hand labels down too. The look at a goroutine's parent, and the kinds of call that stood in for it, are gone.

**Tests.** `TestSlowBatcherThatSharesAHelperWithAReloadIsEmptiedOrCounted`, which now asks for all 15, `TestQueueUnderALockIsStoredBesideAReload` and `TestQueueUnderALockIsEmptiedBesideCallsThatNeedNoRequest`.

**Cost and limits.** By reading: a goroutine under `pprof.Do` loses the name and is known by its code, so its calls count as work. A module from plain `go build` still knows an `AfterFunc` by its code.

**Second reading.** Ran batchers and worker pools for a host and a database, one of them under `pprof.Do`, and timers and labels under collections. All orders were stored, and nothing was found.
