# Y3: a timerfd for a point in time fired early in a clone

**Found by** a model trying other systems' reported bugs.

**How it showed.** By up to 617 ms.

**Cause.** CRIU adds only the whole seconds of the present time.

**Fix.** That of [Y2](bug-y2-cancelled-timerfd-fires.md).

**Test.** `TestTimerfdsOfACloneAreThoseOfAPausedProgram`.

**Cost, and what failed.** It is late by part of the restore instead.
