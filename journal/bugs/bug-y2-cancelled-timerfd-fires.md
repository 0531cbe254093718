# Y2: a cancelled timerfd fired in a clone

**Found by** a model trying other systems' reported bugs.

**How it showed.** Two timers for a point in time fired, one cancelled and one already read.

**Cause.** CRIU adds the present time to such a timer, so 0, which means off, became now.

**Fix.** CRIU is given every timerfd as a time from now.

**Test.** `TestTimerfdsOfACloneAreThoseOfAPausedProgram`.

**Cost, and what failed.** A clone's timer from start-up no longer follows a step of the wall clock.
