# J62: a daily job on a ticker ran again in every life (open in part)

**How it showed.** A loop that ticked each minute and called when the date had changed was deployed, and so was a daily ticker that settled payments. From the next day on each life ran the job.

**Cause.** [G7](bug-g7-time-of-day.md)'s check knows a schedule by its timer's delays. A ticker has none, and in a trial whose clocks jump by 400 days it calls in every round, as a reload does.

**Fix.** By refusal, as for G7. A second trial clone goes round for 12 hours with its date standing. A call that only the first trial made is a daily job's, or depends on the date.
It needs its host under `repeating_jobs`, unless start-up makes the same call: then it is a reload, or something that any restart does. A trial lets `BEGIN` through, to see what follows.
A first version let daily reads pass, and so missed every job that first looks up what is due.

**Tests.** `TestDailyJobOnATickerIsRefused`, which was an expected failure, and `TestLoopThatIsNoDailyJobNeedsNoExcuse`, with fourteen harmless loops. `TestDailyTransactionIsRefusedThoughStartUpHadOne` has SQL.

**Cost.** One more trial clone, for a function whose loops make calls that start-up did not. A daily call that is safe to repeat, and that start-up does not make, must be listed too.

**What is left** (`TestDailyJobThatReloadsFirstIsRefused`). A trial's calls are held back, so only a job's first is seen. If start-up or a frequent loop makes that too, the job looks like a reload.
Answering a trial from start-up's recorded answers would show more, and was not tried. A job is also missed if it runs only within one minute of the day, or beside a schedule that `repeating_jobs` excuses.
