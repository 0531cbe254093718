# J1829: half an answer passes as whole if the process that was forked for it exits with an error

Found by a model testing servers from outside. It is left of [K4](bug-k4-half-an-answer-of-a-killed-worker.md), for which the README names only status 0. Python's
`http.server` with `ForkingMixIn` states no length. A request's process writes half, and 0.2 s later exits with 1. 10 of 10 clients get a clean 200.
With workers that accept for themselves, none does. The race that K4's page names is common too: killed just after its first bytes, such a process passed 16 times of 20.

**Promise.** An answer never looks whole after a failure. servers.md: one with no length is passed on only if its worker has not been killed or failed.

**Cause.** `answerer.judge` asks of the `heir` only whether a signal ended it, since some servers' children exit with any status after a whole answer.

**Fix.** Such a status now fails the answer, unless the process that is forked for `ready` ends with the same. And once a server has
been seen to fork during such an answer, a request is sent only when a new process has its connection, so that none ends unseen.

**Test.** `TestHalfAnAnswerOfAProcessThatWasForkedForItIsNotPassedOn`.

**Cost.** A server that states no lengths and forks for other reasons has its requests wait 0.25 s, or 1 s after a new worker has
taken one, until that has been in vain twice in a row. [K4](bug-k4-half-an-answer-of-a-killed-worker.md) says what is still missed.
