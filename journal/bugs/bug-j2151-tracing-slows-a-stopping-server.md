# J2151: tracing slows a stopping server that starts threads, so it is killed before it has saved its orders

Found by a model testing start scripts from outside. It is a regression from the watch (1ed6dfdd), which 05fb22cf widened to a script's other commands.
A script starts nginx with 32 workers on the port, as `worker_processes auto` does on 32 cores, and a Python application behind it. Its trap signals the
application and waits. That saves 4,000 confirmed tickets, each in a thread of its own. At c03f4e22 and a219218a this takes 4 to 5 s of its 10 s.
Now it is killed at `grace`, and 1,567 to 1,815 tickets are lost, in 3 of 3 runs. With 4 nginx workers it takes 9.6 s. With no threads it takes 2.6 s.
The cores were busy in all runs.

**Promise.** P211 and P253: a server has its `grace`. Here the warden uses most of it. J1826's page says that tracing "stops nothing".

**Cause.** With `PTRACE_O_TRACECLONE`, each new thread stops itself and its maker until the warden's loop resumes them, as each signal does. A thread's end
is an event too, after which the loop runs `termination.advance`. That reads `/proc` for every process of the instance, while the next stop waits.
The tracing never ends, not even when the process has had its SIGTERM and its script has acted.

**Fix.** Only the threads that exist as the termination begins are traced. All 4,000 tickets were then saved, in 7.0 s on busy cores.

**Test.** `TestThreadsThatAServerStartsAsItEndsAreNotTraced`, which fails without the fix.

**Cost.** A signal that a later thread takes is not seen, so the server may get a second. The kernel prefers the first thread. Signals to the older threads still pass through the warden.
