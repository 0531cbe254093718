# J601: a cron library with only frequent jobs was refused (closed)

**How it showed.** Checkouts that reload every 2 s through robfig/cron or gocron were refused. gocron had deployed before [J431](bug-j431-trial-that-never-rests.md)'s fix.

**Cause.** Such a library has one timer for all its jobs, so a trial cannot see a daily one beside a frequent one. Calls do not show it either, since a job may only open a sale in memory.

**Fix.** The build edits the one function through which robfig/cron 3, or gocron 2, takes a job. If every job has a period of an hour at most, or in robfig/cron runs on each full hour, the library's timers are no schedule.
Its calls are then judged as a ticker's, so a frequent job that watches the date is still refused. A version that the edit does not fit says nothing, and is refused as before.

**Test.** `TestCronLibraryIsRefusedOnlyForAJobThatIsNotFrequent`, with the real libraries. The refusals before the fix are in [the hunt](../measurements/hunt-go.md).

**Cost.** Two edits to other people's code. A job that is added only after a call that succeeds, later than start-up, is not seen. A job gets no early round as a life ends, since the libraries look at the clock.
gocron steps through the rounds that it has missed, so by the trials a job of 2 s keeps a clone of a year-old snapshot from starting in time.

**What is left** (that test's expected failure). gocron's crontab lines, longer periods and other libraries are still refused, and there was no time to try them. gocron 1 stays refused on purpose: it runs every round that a clone has missed.

**A job that is added later,** run with robfig/cron, is no bug. A reload added a daily job once its host named one. If the host did so before the deploy, that was refused.
If it did so afterwards, a life from a day-old snapshot added the job and did not run it early, and ran one of `@every 1s` on time, as a server would. gocron was not run.

**Since replicas became the default.** No library is refused for its name or its schedule. It is right in replicas and in clones.
[clone-contract-go](../decisions/clone-contract-go.md) has the test that replaces those above.
