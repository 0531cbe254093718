# Y6: a POSIX timer of a thread that had ended failed the deploy

**Found by** a model trying other systems' reported bugs.

**How it showed.** CRIU gave error -22 about timers.

**Cause.** It makes the timer again for a thread that is gone, which the kernel refuses.

**Fix.** Such a timer is saved as one that signals nobody.

**Test.** `TestTimerOfAThreadThatHasEndedDoesNotStopADeploy`, in which a living thread's timer must still fire.

**Cost, and what failed.** Nothing.
