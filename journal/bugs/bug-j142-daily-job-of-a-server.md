# J142: a Go server's daily loop, or a sleep until midnight, ran again in every clone

**Seen.** A Go server that looked at the clock each second deployed, and every clone that was a day old sent the day's mail. So did any server that slept until midnight.

**Cause.** The preloaded library moves a trial clone's date ([F19](bug-f19-job-for-a-time-of-day.md)), and Go does not ask it. A sleep needs no date, and looked like any timer.

**Fixed in part, by refusal.** In such a trial clone the node points the vDSO's `clock_gettime` of each Go process at 19 bytes of its own, which add the month (`criu/date.go`). Real clones are not touched.
And a write that the parent never made, and that a clone 70 minutes ahead does not make, needs `repeating_jobs`.

**Test.** `TestGoServersOwnDailyLoopIsRefused` and `TestSleepUntilMidnightIsRefused`, each after the advice too. An hourly heartbeat, a daily login and a daily reload still deploy.

**Cost.** One more trial clone for a server whose timers write. A clean-up every few hours needed the key, until [J311](bug-j311-clean-up-every-few-hours.md). A call that a token's expiry causes is now seen in Go too. The date is moved on x86-64 only.

**What failed.** The comparison of two starts was run on timers from two minutes on. It refused a midnight that was half an hour away, and also a clean-up at the top of each hour, which at 23:30 does just the same
until its first call has succeeded. It also cost every server with an hourly write some 25 s and another start. So it is kept for timers beyond 70 minutes.

**Second reading.** Run: a Go server with a token that expires, a metrics pusher and an hourly clean-up deploys with its date moved, but writes every 2 or 6 hours were newly refused (J311). That fix also refuses a distant job that begins with a read. The tests' midnight was counted from each start, as no real one is, and is now one moment for all.

**Narrowed, by refusal.** A trial clone that skips time ([J391](bug-j391-daily-job-passes-for-a-period.md)) tells a near midnight from the top of each hour: only a write that comes again after more than 12 hours is compared with a second start (`TestSleepUntilAMidnightThatIsNearIsRefused`).
And trial clones can be given the parent's own answers to plain HTTP calls (`answers.go`), which shows the write behind a login (`TestDailyJobThatLogsInAsStartUpDidIsRefused`). Both tests have harmless servers too.
A server whose timers write within 70 minutes pays a trial clone of 3 to 8 s, and one whose timers repeat a plain HTTP call of the parent's one of about 2 s, and up to three more if a write follows. One with a daily write of either kind pays some 25 s and a second start.

**Still open** (`TestDailyJobThatTLSHidesIsRefused`). Under TLS a job and a reload of one length look the same, and one must be refused and the other not. A near job that retries, or begins with a read, looks like a heartbeat or a reload, and a rounded sleep like one from start-up.
One within three minutes ends before the trials do.

**Reads from databases.** A trial clone now also gets the parent's answer to a read in PostgreSQL's or Redis's protocol that has the same bytes, up to 16 on a connection (`TestDailyJobThatReadsFromRedisAsStartUpDidIsRefused`, which failed before).
That costs a server whose timers repeat such a read one more trial clone, and up to 30 s if a daily write follows.

**Third reading.** Run with psycopg2 and a real PostgreSQL: a midnight job behind a query is refused, and a reload and the same job every five minutes, six hours and day deploy. One two hours away whose loop dies of its failed write still passes, since it never comes again.
The old expected failure's server is now a case that demands the refusal, so that test is stricter.

**Third reading,** of the reads from databases. Run: the job whose loop dies of its failed write is now refused, as such a write that is 70 minutes to 12 hours away and never comes again is also compared with a second start (a case of
`TestDailyJobThatReadsFromRedisAsStartUpDidIsRefused`, which failed before). The same loop with a period, a timer that ends once and a lasting loop at fixed hours deploy. The first two pay some 25 s and a second start,
and by reading a loop at fixed hours that dies so needs `repeating_jobs`, as it does with no read.

**A near job that begins with a read** is now judged as a near write is (a case of `TestSleepUntilAMidnightThatIsNearIsRefused`, which failed before). A server whose timers make a read that start-up did not pays one more trial clone.
A nightly read of that kind needed `repeating_jobs` at any other time of day already. [J915](bug-j915-daily-write-beside-a-frequent-one.md) and [J916](bug-j916-length-hid-a-statement.md) were found on the way.

**A job within three minutes.** The deploy now waits until such a daily write is due, and then starts the server again. A sleep until midnight then has a day to go, and a short first delay does not
(`TestSleepUntilAMidnightThatIsSecondsAwayIsRefused`, which failed before). That costs either kind of server up to three minutes and a second start. It is left out if the trials have less than that and twice `warmup_timeout` left.
A job that the parent has run itself still passes for part of start-up.

**Given up, after attempts that failed.** Each of these was built and run. Each refused the job and also a harmless server, and so was dropped:

- comparing the timers of calls under TLS, and leaving out TLS in Python's trial clones: a nightly reload that logs in;
- telling a database's reads apart by their tables: a nightly read beside a frequent reload;
- comparing a near write that never comes again: a clean-up at the top of each hour whose loop dies of its failed write.

Nothing was built for a near job that retries or has a rounded sleep, or one that the parent has run. By argument those make the calls of a heartbeat, of a first delay and of start-up.

**Second reading,** of the wait. A tester found that servers which write soon after they start still deploy. The wait holds the node's only deploy slot, so other deploys on that node wait too:
one with a write 160 s after its start waited 151 s, while others showed "waiting for another deploy".

**Closed by [the contract](../decisions/clone-contract-servers.md).** With its manifest unchanged the program runs as replicas, and is right. Under `clone:` its call refuses the deploy. An author who lists the host under `background_hosts` all the same gets the job in each clone; scheduling it in the `after_clone` hook is right.
`TestProgramsThatMisledTheOldChecks` takes the place of the tests above.
