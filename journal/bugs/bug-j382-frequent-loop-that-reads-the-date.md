# J382: a frequent loop that reads the date was refused as a daily job (closed)

**How it showed.** Loops that report when `Unix()` has grown by 300, in every fifth minute, in one minute of the hour, or before noon were refused. The release before deployed all four.

**Cause.** [J62](bug-j62-daily-job-on-a-ticker.md)'s check compares with a trial whose date stands, in which such a loop never calls. To excuse what comes often in one day would also excuse a daily job
that tries again, since a trial's calls fail.

**Fix.** A daily job's time cannot be just after each of two starts that are 9 hours apart. So before a refusal, a trial clone goes through 250 minutes with its date moving, and another does so from a start
that is rehearsed so much earlier. A call that comes in both halves of both is a frequent loop's. The rehearsal is earlier and not later, or a job whose next time start-up has read would be overdue in it.

On the way: a rehearsal for seeds used up the recorded answers, so that a program with a seed had none for J62's trials. It now gets a copy (the case `daily reload and post, and a seed`).

**Tests.** `TestFrequentLoopThatReadsTheDateNeedsNoExcuse`, which was an expected failure and has four loops now, and `TestDailyJobThatTriesAgainIsNoFrequentLoop`, whose jobs are ten minutes away.

**Cost.** Only for a deploy that would have been refused: 250 more rounds, and if those agree a rehearsal and 250 more, up to three times. The tests' deploys take about half a second longer.
By reading, a job that tries again, and that any start in most hours of the day runs at once, now also passes if it is deployed shortly before those hours. It passed within them already.

**What is left** (`TestLoopThatCallsOnlyInOpeningHoursNeedsNoExcuse`, an expected failure). A loop that pauses for over two hours is refused if it is deployed in its pause, or if the rehearsal fails.
While calls fail, a loop that reports all through opening hours makes the very calls of a job that is tried in those hours until it works. Only a real call would tell, and would run the job.
J62's fix stays, since a refusal that names its remedy is better than a job that runs in every life.

**Second reading.** Run through robfig/cron and gocron, whose frequent reports pass by this rule, while a frequent job that posts on a new day is refused. The former expected failure keeps its loop and is stricter. Nothing was found.

**Since replicas became the default.** The check for daily jobs is deleted. It is right in replicas and in clones.
[clone-contract-go](../decisions/clone-contract-go.md) has the test that replaces those above.
