# J632: a scheduler whose jobs only log is refused (open)

**Seen.** A shop that checks its database at start-up, and has node-cron log its memory each hour, needs `stale_hosts`. With that it sold rightly.

**Cause.** node-cron and APScheduler skip a job that is overdue, so no trial clone shows whether one reloads. Under TLS start-up's `select 1` looks like a load.

**Not fixed, for lack of time, and no code was tried.** The agents could run each job once in a trial clone whose calls are held back.

**Test.** `TestSchedulerWhoseJobsOnlyLogNeedsNoExcuse`, expected to fail. It has only the scheduler's trace, so a fix would need the library there.
