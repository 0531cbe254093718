# F19: a daily job ran again in every later clone

**Showed.** `java.util.Timer` mailed once when due, and five times more on scaling out. The host was not under `background_hosts`.

**Cause.** The trial moved only the monotonic clocks. Linux has no namespace for the date.

**Fix, by refusal.** The preloaded library wraps `clock_gettime`, `gettimeofday` and `time`, and adds a month in that trial clone alone. It moves files' `ctime` too, which gunicorn compares with the date.
The check of background calls then sees the job. If its host is listed, a call that the parent never made, and that a clone with the true date does not make, needs `repeating_jobs`.
Go does not ask the C library, so a Go server with a known cron library is refused by that.

**Test.** `TestJobForATimeOfDayIsNotRunByEachClone`, and for Go a stub in `TestGeneratorsThatTheSampleDoesNotReachDifferOrAreRefused`.

**Cost.** One more indirect call for each reading of a clock, in every server. A call that a token's expiry causes is now seen too, and needs `background_hosts`.

**Second reading.** Ran a Go server's own daily loop, which passes; the date cannot be moved for it, so that is J142. By reading, so does any sleep until midnight once its host is listed. Fastify with node-cron and no hosts deploys.
