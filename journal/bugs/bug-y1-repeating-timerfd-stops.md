# Y1: a repeating timerfd with a tick waiting never ticked in a clone

**Found by** a model trying other systems' reported bugs.

**How it showed.** A server that reloads at each tick reloaded 0 times of 6.

**Cause.** The kernel sets such a timer again only when it is asked, so the checkpoint showed it as off.

**Fix.** The node asks each timerfd for its time before the checkpoint. At a restore the missed ticks are counted, and the timer is set
for the next on its schedule. See `criu/timerfd.go`.

**Test.** `TestTimerfdsOfACloneAreThoseOfAPausedProgram`.

**Cost, and what failed.** One that ticks between that question and the checkpoint is late by up to a period.
