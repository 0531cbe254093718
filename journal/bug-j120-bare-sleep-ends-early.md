# J120: a sleep that asked for no remainder ended early in a clone

**Showed.** A thread that slept for an hour by a bare `nanosleep` system call, or by `clock_nanosleep`, and passed no remainder, woke with `EINTR` as soon as its clone ran.

**Cause.** The kernel keeps the deadline to itself, so the checkpoint does not have it. See [F14](bug-f14-sleep-ignores-age.md).

**Fix.** A sleep may end late, and never early. So such a sleep goes on for its whole length less the snapshot's age. The node lends the thread that length for one call, in a page that it then puts back.

**Test.** `TestBareSleepThatAsksForNoRemainderLastsInAClone`.

**Cost.** The sleep ends late by what had passed of it at the checkpoint, which is less than the parent's life.
