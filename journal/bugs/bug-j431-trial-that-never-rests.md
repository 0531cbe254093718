# J431: a trial that never came to rest passed every check of schedules

**How it showed.** gocron with a daily job was refused, but with a job every 2 s beside it the deploy passed. The daily job then ran 15 times, once in each life that began after its time.

**Cause.** A trial moves the clocks by 400 days. gocron's version 2 steps through each round that it has missed, 17 million here, and version 1 runs them. The trial timed out with no sightings, and no sightings meant no schedule.

**Fix.** A trial that shows fewer than four rounds is run again with start-up's answers, and with a day between rounds if it was slow. That gets version 2 through, and a reload that tries again without a pause.
If it fails too, the loops are taken to have a schedule: the deploy is refused unless `repeating_jobs` lists the cron libraries that are linked, or with none the hosts and databases.

**Tests.** `TestLoopThatDoesNotGetThroughATrialHidesNoSchedule`, `TestLoopThatDoesNotGetThroughATrialNeedsNoExcuse` and `TestLoopsThatNoTrialCanShowNeedAnExcuse`. Both versions of gocron were run in [the hunt](../measurements/hunt-go.md).

**Cost.** gocron with only frequent jobs used to pass by this accident, and is now refused like any cron library, as the documents said. So is a loop that repeats a failed call with no pause, unless start-up made that call over HTTP.
The excuse lets version 1 through, though by its source a clone of an old snapshot would run every missed round and not start in time; the refusal says so.

**Second reading.** Run: its refusal of gocron 2 with only frequent jobs was a regression, now [J601](bug-j601-cron-with-frequent-jobs.md). A daily job beside a frequent one is still refused in both libraries.
