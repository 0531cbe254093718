# J311: a clean-up or a token's renewal every few hours was refused

**Seen.** A server that purged old rows every 6 hours, and one that renewed its token every 2, had deployed before the fix of [J142](bug-j142-daily-job-of-a-server.md). Now they were refused as daily jobs.

**Cause.** Every write that was over 70 minutes away counted as a sleep until midnight.

**Fix.** Trial clones find by bisection when the timer ends, and the server is started once more (`distant.go`). A period then ends as much later as that start was, and a sleep until midnight at the same moment.
A write passes if it is seen to have a period, of 12 hours at most as in Go functions. A read that the parent never made is refused if it is seen to have a moment, which narrows J142.

**Test.** `TestSleepUntilMidnightIsRefused`, whose cases for these two servers and for a job that begins with a read failed before.

**Cost.** About a dozen trial clones for each such call and one more start, 25 s for a small server. A distant write with jitter still needs `repeating_jobs`, and so does a first read at a fixed moment.

**Not tried.** A second start whose date is 12 hours off would need no bisection. But its calls are real, and one that deletes what has expired would delete too much.

**Second reading.** Run: sleeps until midnight that count whole minutes or hours passed for periods, and so did one of three with up to 45 s of jitter. So does the tests' earlier midnight, which was counted from each start and had been refused. That is [J391](bug-j391-daily-job-passes-for-a-period.md), since fixed but for a remainder.
