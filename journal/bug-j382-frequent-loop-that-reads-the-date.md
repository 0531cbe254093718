# J382: a frequent loop that reads the date is refused as a daily job (open)

**How it shows.** Loops that report when `Unix()` has grown by 300, in every fifth minute, in one minute of the hour, or before noon are refused. The release before deployed all four. The refusal gives the line that excuses them.

**Cause.** [J62](bug-j62-daily-job-on-a-ticker.md)'s check compares with a trial whose date stands, in which such a loop never calls.

**Why it stays.** There was no time, and no code was tried. Excusing a call that comes often in one day would also excuse a daily job that tries again, since a trial's calls fail. J62's fix stays, since a job that runs in every life is worse.

**Test.** `TestFrequentLoopThatReadsTheDateNeedsNoExcuse`, an expected failure.
