# J113: a daily job ran as each life ended

**How it showed.** A loop that settled payments every 24 hours did so three times at the end of a life that was a second old. A ticker that
was used once, to close the sale after two days, closed it. Before [G3](bug-g3-slow-batcher.md)'s fix neither ran before its time.

**Cause.** That fix gave every background ticker a last round, in case it emptied a buffer.

**Fix.** A timer of over 30 minutes is a job, and never fires early, if the deploy's trial saw its loop, or a goroutine that the loop started,
call with no request, or did not see it go round.

**Test.** `TestEndingLifeRunsNoJobBeforeItsTime`.

**Cost and limits.** Such a loop that also empties a buffer loses it again (J110). A faster job still runs as each life ends, and any job
runs as each life begins once its time has passed (J62); the refusal that asks for `background_hosts` says both.

**Third reading.** By reading, a daily job that a hook starts was not known as one if it only used a database. The fix for [J192](bug-j192-statements-of-later-loops.md) sees to that, and its test has such a job.
