# J391: a daily job passes for a clean-up every few hours (open)

**Seen.** Servers that slept until a time of day two and a half hours away deployed, if they counted the sleep in whole minutes or hours, and one of three with jitter did. Every clone that starts after that time runs the job.

**Cause.** [J311](bug-j311-clean-up-every-few-hours.md) takes a timer for a period if it ends as much later as a second start was. So do these, since the starts are under a minute apart. Only the second sleep differs, and no trial clone gets to its end.

**Why that fix stays.** Without it these are refused, but so is every harmless write with a period of 70 minutes to 12 hours, which earlier releases deployed. They deployed these jobs too.

**Not tried,** for lack of time: moving a trial clone's clock a second time, after the call, to see whether the next comes within 12 hours.

**Test.** `TestDailyJobWhoseFirstSleepLooksLikeAPeriodIsRefused`, an expected failure. Its server is the one that `TestSleepUntilMidnightIsRefused` had before J311.
