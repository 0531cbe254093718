# J142: a Go server's daily loop, or a sleep until midnight, ran again in every clone (open)

**Seen.** A Go server that looked at the clock each second deployed, and every clone that was a day old sent the day's mail. So did any server that slept until midnight.

**Cause.** The preloaded library moves a trial clone's date ([F19](bug-f19-job-for-a-time-of-day.md)), and Go does not ask it. A sleep needs no date, and looked like any timer.

**Fixed in part, by refusal.** In such a trial clone the node points the vDSO's `clock_gettime` of each Go process at 19 bytes of its own, which add the month (`criu/date.go`). Real clones are not touched.
And a write that the parent never made, and that a clone 70 minutes ahead does not make, needs `repeating_jobs`.

**Test.** `TestGoServersOwnDailyLoopIsRefused` and `TestSleepUntilMidnightIsRefused`, each after the advice too. An hourly heartbeat, a daily login and a daily reload still deploy.

**Cost.** One more trial clone for a server whose timers write. A clean-up every few hours needed the key, until [J311](bug-j311-clean-up-every-few-hours.md). A call that a token's expiry causes is now seen in Go too. The date is moved on x86-64 only.

**Still open** (`TestSleepUntilAMidnightThatIsNearIsRefused`). A job whose time is within the 70 minutes looks like an hourly heartbeat, and one whose first call start-up makes too, or that cannot be read, like a reload.

**What failed.** The comparison of two starts was run on timers from two minutes on. It refused a midnight that was half an hour away, and also a clean-up at the top of each hour, which at 23:30 does just the same
until its first call has succeeded. It also cost every server with an hourly write some 25 s and another start. So it is kept for timers beyond 70 minutes.

**Second reading.** Run: a Go server with a token that expires, a metrics pusher and an hourly clean-up deploys with its date moved, but writes every 2 or 6 hours were newly refused (J311). That fix also refuses a distant job that begins with a read. The tests' midnight was counted from each start, as no real one is, and is now one moment for all.
