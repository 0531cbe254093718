# J62: a daily job on a ticker ran again in every life (open in part)

**How it showed.** A loop that ticked each minute and called when the date had changed was deployed, and so was a daily ticker that settled payments. From the next day on each life ran the job.

**Cause.** [G7](bug-g7-time-of-day.md)'s check knows a schedule by its timer's delays. A ticker has none, and in a trial whose clocks jump by 400 days it calls in every round, as a reload does.

**Fix.** By refusal, as for G7. A second trial clone goes round with its date standing, first within 12 hours and then far beyond. A call that only the first trial made depends on the date. A write that
comes only after those hours is a daily job. Either needs its host under `repeating_jobs`, unless start-up makes the same call, since any restart would then make it too.

**Tests.** `TestDailyJobOnATickerIsRefused`, which was an expected failure, and `TestLoopThatIsNoDailyJobNeedsNoExcuse`, with twelve harmless loops.

**Cost.** One more trial clone, for a function whose loops make calls that start-up did not. A daily write that is safe to repeat must be listed too.

**What is left** (`TestDailyJobThatReadsFirstIsRefused`). A trial's calls are held back, so only a job's first is seen. If that is a read on a daily ticker, the job looks like a daily reload.
Letting reads through would show more, but they would carry dates that are years ahead, and a `GET` can have effects; that was not tried. A job is also missed if its first call is like one of
start-up's or of a frequent loop, if it runs only within one minute of the day, or beside a schedule that `repeating_jobs` excuses.
