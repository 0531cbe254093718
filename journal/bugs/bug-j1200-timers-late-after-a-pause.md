# J1200: after a pause, a Go function's timers waited all over again

**Found by** a model tracing why `TestFunctionThatNeverRestsIsRefused` fails when its processes are stopped now and then. That had been
[put down to the method](bug-runtime-tests-under-stalls.md), but a function meets it too. A timer of 20 s that fell due during a pause
fired 19 s after the pause had ended. An idle instance would so reload its prices, or send its buffer, up to a whole period late.

**Cause.** A worker waits for its guest's next timer in one `ppoll`. After SIGSTOP and SIGCONT, the kernel starts that call again with
the time that it had left at the stop.

**Fix.** The worker waits for at most a second at a time, and then reads the clock again. The guest is not woken. An idle instance that
has a timer thus costs one wake-up a second. A `timerfd` would be exact, but needs more system calls in the sandbox's filter and on a request's path.

**Test.** `TestTimerThatFellDueInAPauseDoesNotWaitAgain`.
