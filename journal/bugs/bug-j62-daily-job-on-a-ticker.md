# J62: a daily job on a ticker ran again in every life (closed for replicas)

**How it showed.** A loop that ticked each minute and called when the date had changed was deployed, and so was a daily ticker that settled payments. From the next day on each life ran the job.

**Cause.** [G7](bug-g7-time-of-day.md)'s check knows a schedule by its timer's delays. A ticker has none, and in a trial whose clocks jump by 400 days it calls in every round, as a reload does.

**Fix.** By refusal, as for G7. A second trial clone goes round for 12 hours with its date standing. A call that only the first trial made is a daily job's, or depends on the date.
It needs its host under `repeating_jobs`, unless start-up makes the same call: then it is a reload, or something that any restart does. A trial lets `BEGIN` through, to see what follows.
A first version let daily reads pass, and so missed every job that first looks up what is due.

**Tests.** `TestDailyJobOnATickerIsRefused`, which was an expected failure, and `TestLoopThatIsNoDailyJobNeedsNoExcuse`, with fourteen harmless loops. `TestDailyTransactionIsRefusedThoughStartUpHadOne` has SQL.

**Cost.** One more trial clone, for a function whose loops make calls that start-up did not. A daily call that is safe to repeat, and that start-up does not make, must be listed too.

**What that left.** A trial's calls are held back, so only a job's first is seen. If start-up or a frequent loop makes that too, the job looks like a reload.
Answering a trial from start-up's recorded answers would show more, and was not tried. A job is also missed if it runs only within one minute of the day, or beside a schedule that `repeating_jobs` excuses.

**Second reading.** Both untried ideas were written, and work: one more trial clone gets start-up's HTTP answers, and another goes through each minute of a day (two more cases in `TestDailyJobOnATickerIsRefused`).
They cost about half a second, at most some 15 s, for a function with a timer and a host, and seven more harmless loops, among them daily key reloads, still deploy.
By reading, keys that are loaded on first use and then daily still need `repeating_jobs`, since that call looks like a job's question of what is due.

**What that left.** A job that goes on only after a new answer, a query, or a call that only a frequent loop makes; one beside an excused schedule; and one in a single minute that shares its host and method with other calls.
In that trial host and method must do, or a reload of the weekday's shows would look like a job.

**Third reading.** Ran four harmless loops that go by the date, on the release before too. All are now refused ([J382](bug-j382-frequent-loop-that-reads-the-date.md)). By reading, the two new trials let no call through but `BEGIN`.

**Second fix.** No trial can show what follows tomorrow's answer, so the life itself now judges. In a catch-up, a loop whose rounds are over 12 hours apart may write only as start-up did; any other write fails and is logged,
unless `repeating_jobs` lists it. A new replica would not have run the job either (`TestDailyJobThatNoTrialShowedIsNotRunByANewLife` and `TestDailyStatementAfterAQueryIsNotRunByANewLife`, seen to fail;
five harmless loops in `TestNewLifeWritesForReloadsAndFrequentLoopsAndExcusedJobs`). That needed the import `may_repeat`. By reading, it also fails a daily reload's first report to a host that start-up never wrote to.
And a life with a loop [is no longer reborn for its garbage](bug-j60-batcher-with-no-timer.md), so any overdue job runs once in an instance (`TestOverdueJobRunsOnceInAnInstanceAmidGarbage`). For a job in one minute of the day, that is as often as on a replica.

**What is left** (`TestDailyJobThatWritesAsStartUpDidIsNotRunByANewLife`). A job that asks as start-up did, and then posts where start-up did, makes the very calls of a reload that fetches by `POST` what has changed.
One must be stopped and the other must not. So too a loop that ticks each minute, watches the date and posts what is due, beside an outbox under the day's name. By reading, a write by `GET`, `SELECT` or a batch passes as well.

**Second reading of that fix.** Ran a job that tries again after a pause: its next try came after the catch-up, and was sent. The loop's own goroutine now stays refused for 12 hours (a third case in `TestDailyJobThatNoTrialShowedIsNotRunByANewLife`, seen to fail).
One that waits in a `select`, or another goroutine, may have requests' work to send too, and was not held so (then an expected failure).
By reading, a job that exits on the error now fails each life's start. Matching paths and guarding batches were not tried, for lack of time.

**Third reading of that fix.** Ran the job that exits: it does fail the start ([J660](bug-j660-daily-job-that-exits.md)).

**The job in one minute.** The second fix dropped its test, but beside a heartbeat it still deployed.
Run: a life that begins in that minute runs it at once, where a new replica would first tick a minute later.

**Third fix.** The ideas that were left were each written and run. The tests of what was kept were seen to fail without it.

- *Paths, in a life: failed.* It stopped the job after a search, and also four harmless loops of `TestNewLifeWritesForReloadsAndFrequentLoopsAndExcusedJobs`: a reload by `POST` with names for ids, one that loads all and later the changes,
  a token that is renewed at another path, and a hook's. Only this was kept: a login vouches for nothing but what may renew it (a fourth case in `TestDailyJobThatNoTrialShowedIsNotRunByANewLife`). A program that only logs in is then judged as one that does not.
- *Paths, in the trial of each minute: kept.* A write that comes once or twice in the day, amid steady calls to other paths, and in the same minute of a second such trial, is a job (`TestJobInOneMinuteBesideAHeartbeatIsRefused`).
  One by chance, with changing ids, every few hours or under the day's name is not (`TestWriteBesideAHeartbeatIsAJobOnlyInTheSameMinuteOfTwoTrials` and `TestRareWriteBesideAHeartbeatNeedsNoExcuse`, which guard against going too far).
- *Batches and copies: kept* (`TestDailyStatementAfterAQueryIsNotRunByANewLife`).
- *Tries from a `select` or a new goroutine: kept in part* (`TestDailyJobInASelectThatTriesAgainIsNotRunByANewLife`). A first version refused the goroutine until it received other work. That failed: a request's work waited behind the tries, and was lost as the life ended.
  Now the tries are sent once work is offered to that `select`, or a request sends on a lasting channel, or a lock is taken (`TestRefusedLoopStillDoesItsOtherWork`). Then the job does run (`TestDailyJobThatTriesAgainBesideOtherWorkIsNotRunByANewLife`, an expected failure).

**Its cost.** One more trial clone for a function with such a lone write, for 20 s at most, and a look at a channel's marks in each send and close. A daily reload that reports first has [J710](bug-j710-reload-that-reports-first.md) in more cases: after a login, and in a batch.

**A regression, mended.** A tester found that a heartbeat with a report on each thousandth tick was refused, since that came in the same round of both trials. The second now begins three minutes later in the day, which moves a job's round and not a count's
(a case of `TestRareWriteBesideAHeartbeatNeedsNoExcuse`). The tester's program then deployed.

**Second reading of the third fix.** A tester deployed five heartbeats on three nodes. The job in one minute was refused. So was a harmless summary on each 1,000th tick, which had deployed before: the trial of half a day has too few ticks for it.
In a test with a day-old snapshot, a `select` whose one timer a request resets had that request's order refused after the job's write, with no log line of its own and nothing counted; before the fix it was sent. Logins, batches and copies were only read.
The changed tests are as strict, by reading. `TestJobInOneMinuteBesideAHeartbeatIsRefused` passed three times under load, in about 2 s. It would fail, as the check would miss the job, where a day's rounds take over 20 s.

**Another, mended.** The same tester showed, in a test, that a request's order was refused too if the request woke the refused loop by resetting its timer. That now ends the refusal, like other work (a case of `TestRefusedLoopStillDoesItsOtherWork`).
The job's own tries are then sent. By reading, a timer that another loop resets is not noticed.

**Second reading of the later trial and the reset timer.** On real nodes a tester saw the report on each thousandth tick deploy, and jobs in loops of 1, 2, 5 and 10 minutes refused, as was one that was due within three minutes of the deploy.
A job in a loop of 3 minutes deployed in 7 of 7 tries, and was refused before that change; so did one of 150 s. By reading, the second trial's first step of four minutes moves such a loop's rounds. One of 90 s deployed before and after, in one try.
The reset timer was only read, since it needs a snapshot that is 12 hours old. The changed tests passed three times under load.

**And one of that mending.** A tester found that the late beginning shifted a three-minute loop's rounds, so its job was no longer refused. Any round from one to seven sooner now counts (a case of `TestJobInOneMinuteBesideAHeartbeatIsRefused`).
By reading, a report on a count of a slower heartbeat's ticks that comes once in 12 to 24 hours is still refused needlessly.

**Reading of that.** On real nodes a tester saw jobs in loops of 90, 100, 170 and 200 s and of 1, 2, 3, 4, 7 and 10 minutes refused. One in a single round of a 150 s loop deployed in 4 of 4 tries, as did those of 45 and 130 s, once each; by reading, a trial's whole minutes can step over that round.
A report on a count of a 2, 5 or 10 minute heartbeat's ticks was refused needlessly; those of 2 and 5 minutes were tried before the rule for lone writes too, and deployed. The changed test passed three times under load.

A tester then ran that, and it is a case of [J382](bug-j382-frequent-loop-that-reads-the-date.md). The refusal was kept, since it is loud and a missed job is worse. A job in a loop of 45, 130 or 150 s was still deployed, as before this fix; the trial's clock moves by whole minutes.

**Given up.** Two attempts were built and run, and failed: matching paths in a life stopped four harmless loops, and refusing a job's tries beside other work lost that work (see the third fix).
The rest is an argument. A job that posts where start-up did, or writes by `GET` or `SELECT`, makes the same calls as a reload, and one must be stopped while the other must not.
Nothing was tried for a job in one minute of a loop whose period is no whole number of minutes. Finer steps would find it, but multiply a trial that has only 20 s.

**Since replicas became the default.** A replica starts its own loop. In a clone an overdue timer fires, by the contract, unless the loop starts in `AfterClone`. The guard is deleted.
[clone-contract-go](../decisions/clone-contract-go.md) has the test that replaces those above.
