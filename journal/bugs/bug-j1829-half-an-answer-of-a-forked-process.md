# J1829: half an answer passes as whole if the process that was forked for it exits with an error

Open. Found by a model testing servers from outside. It is left of [K4](bug-k4-half-an-answer-of-a-killed-worker.md), for which the README names only status 0. Python's
`http.server` with `ForkingMixIn` states no length. A request's process writes half, and 0.2 s later exits with 1. 10 of 10 clients get a clean 200.
With workers that accept for themselves, none does. The race that K4's page names is common too: killed just after its first bytes, such a process passed 16 times of 20.

**Promise.** An answer never looks whole after a failure. servers.md: one with no length is passed on only if its worker has not been killed or failed.

**Cause.** `answerer.judge` asks of the `heir` only whether a signal ended it, since some servers' children exit with any status after a whole answer.
