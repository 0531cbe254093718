# J660: a daily job that exits on an error fails every start (closed for replicas)

**How it showed.** A daily loop asked what was due, posted it, and called `log.Fatal` if that failed. It deployed. A day later, with something due, its clone exited as it started. Before [J62](bug-j62-daily-job-on-a-ticker.md)'s second fix
the clone started and ran the job. So this is a regression for a job that is safe to repeat.

**Cause.** That fix fails the job's write in a catch-up, since every new instance would repeat it.

**What was done.** The refusal was logged by a goroutine, which an exit outran, so after `os.Exit` the error gave only a status. It is now printed first, and the start's error names `repeating_jobs`.

**What failed.** Holding the call until the job's next time was written. The life starts, but a job that posts under a lock then keeps it for a day, and a request that needed it timed out. By reading, each instance
would also send what was due a day before, without asking again. Two more were only weighed. Letting the write through repeats a refund in each instance. Starting again without that loop's round serves old data if the loop also reloads.

**A fix that was undone.** The exit or panic of the refused goroutine ended only that goroutine, unless it left a lock or a session taken, or a start-up read unrepeated. Five kinds of job then let a life start.
But a reload that reports and exits before it stores makes the same calls, and then served the deploy's prices ([J710](bug-j710-reload-that-reports-first.md)) where its start had failed with advice. A wrong answer is the worse of the two.

**Tests.** `TestDailyJobThatExitsOnAnErrorLetsALifeStart` is an expected failure. Its check of the error's advice was seen to fail. `TestDailyReloadThatExitsBeforeItStoresServesNoOldData` failed with that fix.

**Since replicas became the default.** No call is withheld, so the job's write succeeds and the instance starts. A clone runs an overdue job, by the contract, unless the loop starts in `AfterClone`.
[clone-contract-go](../decisions/clone-contract-go.md) has the test that replaces those above.
