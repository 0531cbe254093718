# J660: a daily job that exits on an error fails every start (open in part)

**How it showed.** A daily loop asked what was due, posted it, and called `log.Fatal` if that failed. It deployed. A day later, with something due, its clone exited as it started. Before [J62](bug-j62-daily-job-on-a-ticker.md)'s second fix
the clone started and ran the job. So this is a regression for a job that is safe to repeat.

**Cause.** That fix fails the job's write in a catch-up, since every new instance would repeat it.

**What was done.** The refusal was logged by a goroutine, which an exit outran, so after `os.Exit` the error gave only a status. It is now printed first, and the start's error names `repeating_jobs`.

**What failed.** Holding the call until the job's next time was written. The life starts, but a job that posts under a lock then keeps it for a day, and a request that needed it timed out. By reading, each instance
would also send what was due a day before, without asking again. Two more were only weighed. Letting the write through repeats a refund in each instance. Starting again without that loop's round serves old data if the loop also reloads.

**Fix.** The write still fails, but an exit or a panic of the refused goroutine ends only that, as in a trial. Its deferred functions run, and so unlock, but their calls are not sent, since one may commit the job.
The life retires when the loop's next round was due, so that what it reloads grows no older than on a replica. That was run by hand, with a second for the day.

**Test.** `TestDailyJobThatExitsOnAnErrorLetsALifeStart`, which was an expected failure, with five jobs that were each seen to fail. `TestDailyJobThatExitsInATransactionLeavesNoneOpen` guards against going too far.

**Cost.** Go's mutexes count how many are taken, which is an addition in each lock and unlock; it was not measured. Such a job never runs, also in an instance that lasts a day, and each start logs that.
A job that exits before it stores what it has reloaded now has [J710](bug-j710-reload-that-reports-first.md) in place of a failed start. By reading, a channel that it had taken as a lock stays taken.

**What is left** (`TestDailyJobThatExitsWithMoreToDoLetsALifeStart`, an expected failure). The life exits as before, where to go on could hang requests or give wrong answers: a mutex or a session is left taken, the loop has a `select`
and so perhaps other work, or start-up read something that the life has not read again, which the rest of the round might have reloaded. A setting that is read only once looks the same as that.
By reading, so does a lock or a session of a request's, if the exit comes after the catch-up; and an exit in a goroutine that the loop has started is not contained.
