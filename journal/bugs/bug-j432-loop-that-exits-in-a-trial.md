# J432: a loop that exits on a failed call hid a daily job

**How it showed.** Two checkouts reloaded their prices on a ticker, over HTTP and from PostgreSQL, and called `log.Fatal` if that failed. Each also slept until midnight to settle. Both deployed.

**Cause.** A trial's calls all fail, so the reload ended the trial clone before it had reported its loops. A dead trial was forgiven, and showed no schedule.

**Fix.** In a trial whose calls are held back, `os.Exit` and a panic that nothing recovers end only their goroutine. The other loops go on and are judged. A trial that dies all the same falls under [J431](bug-j431-trial-that-never-rests.md).
Start-up's answers alone would not have done, since they cover neither a database nor a heartbeat.

**Tests.** `TestLoopThatDoesNotGetThroughATrialHidesNoSchedule`, `TestLoopThatDoesNotGetThroughATrialNeedsNoExcuse` and `TestOnlyATrialOutlivesAnExit`.

**Cost.** Two more edits to Go's runtime. The loop that exits is still seen for one round only, so what it would do after a call that succeeds is left to [J62](bug-j62-daily-job-on-a-ticker.md)'s trials.

**Second reading.** Run: a midnight job that itself exits on a failed call still deployed, as did one that waits for a lock which an exiting loop had left taken. Such a loop sets no second timer, so it is now judged by its last:
one that ended on a whole minute kept a schedule (`TestDailyJobThatDoesNotGetThroughATrialIsRefused`; four such programs deployed before). By reading, one with jitter is still left to J62's trials, and a loop of plain sleeps that exits is refused in about one deploy of 3,000.
