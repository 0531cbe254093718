# G3: a batcher with a ticker longer than the grace lost its batch

**How it showed.** It sent at 500 entries or every 15 s. Of 1,000 confirmed orders under 300 arrived, silently.

**Cause.** Only loops that were due within the grace got a last round.

**Fix.** Every background ticker gets one. So does a loop around `time.Sleep`, `time.After` or `time.AfterFunc`, if the deploy's trial saw
it go round with a delay that does not follow the clock. The trial clone reports its timers in each round, `preflight.RolesOf` judges them,
and each life is told. A timer that fires only once, such as a sale's end, never fires early.

**Tests.** `TestEndingLifeEmptiesEveryLoopsQueue`, `TestRolesAndSchedulesOfLoops`.

**Cost and limits.** A slow ticker's work, such as a reload each minute, is now done at each life's end too, up to three times. If it calls, the
instance is replaced and not reborn. The snapshot's state has a new field, `Loops`, which older snapshots do without. A batcher with no
timer at all still loses its rest (J60): parked on its channel, it cannot be told from an idle worker.

**Second reading.** Ran batchers, OpenTelemetry's exporters and daily jobs. The batches arrived, but the fix ran each daily job at every
life's end, which is [J113](bug-j113-jobs-ran-as-each-life-ended.md). No fix for J60 was found.
