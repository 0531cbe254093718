# J120: a sleep that asks for no remainder ends early in a clone (open)

**How it shows.** A thread that sleeps for an hour by a bare `nanosleep` system call, or by `clock_nanosleep`, and passes no remainder, wakes with `EINTR` as soon as its clone runs.

**Cause.** The kernel keeps the deadline to itself, so the checkpoint does not have it. See [F14](bug-f14-sleep-ignores-age.md).

**What was tried.** The preloaded library now has `usleep` and `nanosleep` ask. That reaches no static program and no bare call, and `clock_nanosleep` is what those two use. To sleep again for the whole length less the snapshot's age would end late, and leave old data in place meanwhile; that was not run.

**Test.** `TestBareSleepThatAsksForNoRemainderLastsInAClone`, an expected failure.
