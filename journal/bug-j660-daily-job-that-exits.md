# J660: a daily job that exits on an error fails every start (open)

**How it showed.** A daily loop asked what was due, posted it, and called `log.Fatal` if that failed. It deployed. A day later, with something due, its clone exited as it started. Before [J62](bug-j62-daily-job-on-a-ticker.md)'s second fix
the clone started and ran the job. So this is a regression for a job that is safe to repeat.

**Cause.** That fix fails the job's write in a catch-up, since every new instance would repeat it.

**What was done.** The refusal was logged by a goroutine, which an exit outran, so after `os.Exit` the error gave only a status. It is now printed first, and the start's error names `repeating_jobs`.

**Not fixed.** No fix was written, for lack of time; three were weighed. Letting the write through repeats a refund in each instance, which is worse. Starting again without that loop's round serves old data if the loop also reloads.
Ending only the goroutine stops its later rounds.

**Test.** `TestDailyJobThatExitsOnAnErrorLetsALifeStart`, an expected failure. Its check of the error's advice was seen to fail.
