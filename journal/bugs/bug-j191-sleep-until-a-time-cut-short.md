# J191: a sleep until a sale's opening ends as a life begins (closed)

**How it shows.** An hourly loop asks a host, and then sleeps until a time twenty minutes ahead. A new life opened the sale at once.

**Cause.** The second fix for [G10](bug-g10-reload-with-jitter.md) cuts short a long pause that follows a successful call. A timer does not show whether it was given a length or a time.

**Fix.** The build makes `time.Until` and `Time.Sub` tell a catch-up of their results. A timer is left alone if, since its goroutine's last call, that goroutine asked how far
off a time is, and the timer ends within a second of it. What `context` and `net/http` ask does not count, since a timeout may be as long as a pause.

**What failed.** The first fix left alone any timer that ended within 25 ms of a whole minute. That took a mere pause for a time in about one life in 1,200, which then served before it had reloaded. It is gone.

**Tests.** `TestSleepUntilAnyMomentThatAHostGaveLasts`, which was an expected failure, `TestSleepUntilAWholeMinuteThatAHostGaveLasts` and `TestPauseAsLongAsATimeoutIsCutShort`.

**Cost, and what is left.** One comparison in each `Until` and `Sub`. A length that the program works out in another way, as from Unix times or with a margin, still looks like a pause
and ends early (but see the second fix). A pause that is written as a sleep until a time is not cut short, so the life serves before what follows it.

**Second reading.** The three tests above were run, and pass. The rest was only read, and no new case was tried: the edit of package `time` leaves results as they were, the watcher is set only
during a catch-up, and its list is bounded. Nothing was found beyond what is listed as left. `TestSleepUntilAnyMomentThatAHostGaveLasts` has the same case and check as before, and now has to pass.

**Second fix.** A timer is also left alone if its goroutine's own code has asked for `Time.Unix` or `UnixMilli` since its last call, or if it lasts from half to one and a half times a span that was asked for.
`TestSleepForTheSecondsUntilAMomentLasts` now has to pass, as have `TestSleepUntilAMarginBeforeAMomentLasts` and `TestPauseAfterOtherLooksAtTheClockIsCutShort`. The cost, by reading: a mere pause
that follows such a question is no longer cut short, so the life serves before what comes after it.

**Still open.** A length that a host gives (`TestSleepForTheSecondsThatAHostGaveLasts`, an expected failure). "The sale opens in 1,200 s" and "pause for 1,200 s before you reload" lead to the same
call, the same timer and no look at the clock, and only the second may end early.

**Third reading.** The second fix was only read, and its tests run. The two programs of the proof do look alike, and nothing more was found.

**Given up.** The two programs above look the same and need opposite treatment. The other choice was run too: with no such sleep cut short, the expected failure passed, and two lives served before they had reloaded
(`TestPauseAsLongAsATimeoutIsCutShort`, `TestPauseAfterOtherLooksAtTheClockIsCutShort`). Looking for the length among the answer's numbers was only weighed: a host may give a pause's length too, and a price may equal one.

**Since replicas became the default.** No sleep is cut short. It is right in replicas and in clones.
[clone-contract-go](../decisions/clone-contract-go.md) has the test that replaces those above.
