# Y4: a repeating timer that was overdue in a clone lost its schedule

**Found by** a model trying other systems' public bug reports on this one.

**How it showed.** Timers ticked at each multiple of 12 s. In a clone that started 4 s after a tick, they stayed 4 s late.

**Cause.** A restore set an overdue timer for at once, and the kernel counts each period from the last tick.

**Fix.** The timer is set for its next tick on the old schedule. A timerfd gets the count of those that it missed. For `setitimer` and
POSIX timers, the restore's images get a waiting signal, for the process or the timer's thread, with the timer's value and overruns
(`criu/alarms.go`).

**Test.** `TestOverdueTimersKeepTheirSchedules`.

**Cost.** `timer_getoverrun` does not count the ticks that were missed before the clone began. The signal's `si_overrun` does.
