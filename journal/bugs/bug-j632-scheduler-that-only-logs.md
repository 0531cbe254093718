# J632: a scheduler whose jobs only log is refused

**Seen.** A shop that checks its database at start-up, and has node-cron log its memory each hour, needs `stale_hosts`. With that it sold rightly.

**Cause.** node-cron and APScheduler skip a job that is overdue, so no trial clone shows whether one reloads. Under TLS start-up's `select 1` looks like a load.

**Test.** `TestSchedulerWhoseJobsOnlyLogNeedsNoExcuse`, expected to fail. It has only the scheduler's trace, so a fix would need the library there.

**Given up, after an attempt that failed.** Node's agent was changed to run each job once in a trial clone whose calls are held back, and the deploy to refuse only if a call followed. It was run with the real node-cron 3.
A job that logs then deployed, and a reload was refused. But a job that only empties a cache makes no call either: it deployed, and a clone that started after the job's time gave the deploy's price.
That is worse than a line in the manifest, so it was dropped. APScheduler was not run.

**Closed by [the contract](../decisions/clone-contract-servers.md).** With its manifest unchanged the program runs as replicas, and is right. The check is gone. Under `clone:` the host needs only `warmup_hosts`.
`TestProgramsThatMisledTheOldChecks` takes the place of the tests above.
