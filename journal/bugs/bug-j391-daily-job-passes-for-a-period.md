# J391: a daily job passes for a clean-up every few hours

**Seen.** Servers that slept until a time of day two and a half hours away deployed, if they counted the sleep in whole minutes or hours, and one of three with jitter did. Every clone that starts after that time runs the job.

**Cause.** [J311](bug-j311-clean-up-every-few-hours.md) takes a timer for a period if it ends as much later as a second start was. So do these, since the starts are under a minute apart. Only the second sleep differs, and no trial clone got to its end.

**Fixed but for a remainder, by refusal.** One more trial clone wakes as the first sleep ends, with the date of that moment, and its HTTP calls seem to succeed. Then it skips time (`criu/skip.go`): the vDSO adds to every clock,
and the node ends each wait that would have ended. The write must come again within 12 hours, and not within 65 minutes, as a retry would.
The bisection and the second start stay. Reads need them, and they refuse an exact sleep until midnight however it retries.

**Test.** `TestDailyJobWhoseFirstSleepLooksLikeAPeriodIsRefused`, in seconds, minutes and hours, and with retries, all of which deploy without the fix. `TestSecondSleepTellsACleanUpFromADailyJob` has Go, Node.js and Java, each both ways,
and `TestCleanUpThatWaitsInOtherWaysDeploys` periods of 75 minutes and 12 hours.

**Cost.** A trial clone of some seconds for each such write. By reading, a harmless one now needs `repeating_jobs` if its loop dies or soon retries without its real answer, if it uses a timer of the kernel's, or on arm64.

**Narrowed.** No timer waits longer for its first turn than for the next, so a write that comes again sooner than it first came is now taken for a retry too. The case `with slow retries` shows that. It costs a second of one trial clone,
and by reading a clean-up whose first delay is longer than its period, and over 70 minutes, now needs the key.

**Still open** (`TestDailyJobThatRetriesAfterHoursIsRefused`), and no fix is possible. A job that sleeps two hours, and then tries every two hours until its host says that it has worked, makes the same calls at the same times as a clean-up every two hours,
until a write has really succeeded. A trial clone's must not. A second start with its date moved by hours would show a rounded sleep, but its calls are real, and would carry that date.

**Why J311's fix stays.** The old bug was worse: it refused every server with a clean-up every few hours, and those are common. This one needs a retry that waits for hours, and no less than the time to the job.

**Second reading.** Run in Python: clean-ups on a re-armed `Timer`, in `select`, on 30 s ticks, and one that misses a field in the answer all deploy; a daily job in two steps is refused, and so is a write that comes only once.
A clean-up that polls `time.time()` is refused by the older rule for times of day. The page's tests passed once on a crowded machine, and the changed one has the same server and now demands the refusal, so it is stricter.

**Third reading.** Run: a write to PostgreSQL every six hours deploys. The rule for a write that comes again sooner than it first came was only read; the page's cost is right, and its expected failure is unchanged.

**Given up, after an attempt that failed.** Further trial clones whose write gets other likely successes, `OK` and JSON with `"success": true`, were built and run. They told a job that looks for the word `success`.
The expected failure, which looks for another word, still passed, and a harmless clean-up that parses its answer as JSON was refused, so it was dropped. Only the host knows what its success looks like.

**Closed by [the contract](../decisions/clone-contract-servers.md).** With its manifest unchanged the program runs as replicas, and is right. Under `clone:` its call refuses the deploy. An author who lists the host under `background_hosts` all the same gets the job in each clone; scheduling it in the `after_clone` hook is right.
`TestProgramsThatMisledTheOldChecks` takes the place of the tests above.
