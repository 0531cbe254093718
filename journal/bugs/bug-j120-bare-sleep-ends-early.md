# J120: a sleep that asked for no remainder ended early in a clone

**Showed.** A thread that slept for an hour by a bare `nanosleep` system call, or by `clock_nanosleep`, and passed no remainder, woke with `EINTR` as soon as its clone ran.

**Cause.** The kernel keeps the deadline to itself, so the checkpoint does not have it. See [F14](bug-f14-sleep-ignores-age.md).

**Fix.** The node looks at a parent's threads ten times a second, and so knows how much of such a sleep has surely passed. A clone's goes on for the rest, less the snapshot's age.
The node lends the thread that length for one call, in a page that it then puts back.

**Tests.** `TestBareSleepThatAsksForNoRemainderLastsInAClone` and `TestBareSleepCountsWhatHadPassedAtTheCheckpoint`.

**Cost.** A sleep may end late, and never early: by two looks at most, or, if it was due within those of the checkpoint or its process had been stopped during it, by what had passed of it.
A bare `nanosleep` whose process was stopped looks like a `poll` in its registers, so it must have been seen before that (`TestBareSleepLastsInACloneThoughItsProcessWasOnceStopped`).

**Second reading.** Run: clones of a C server with six loops of bare sleeps from 1 ms to 2.5 s, of a JVM and a Go server with timers, and of nginx with `timer_resolution`. Three seconds after each start no sleep had failed or ended early, and no loop was behind its period.
