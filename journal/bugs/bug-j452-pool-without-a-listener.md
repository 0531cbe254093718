# J452: a pg pool with no listener for errors failed the deploy

**Seen.** Express with `new Pool()` and no `pool.on('error')` ended in the warm-up with "Connection terminated unexpectedly", and no advice.

**Cause.** The node closes the parent's connections before the checkpoint. That pool throws if an idle one breaks. Left alone, it would close them itself after 10 s.

**Fix.** A parent that dies then is started once more, and has a third of `warmup_timeout` to close its connections. If it dies again, the error says what to change.

**Test.** `TestServerThatDiesOfALostConnectionIsGivenTimeToCloseIt`. With `pg` itself, idle times of 10 and 30 s were run by hand, and so was a pool with the listener.

**Cost.** Such a deploy runs start-up once more, and waits for the idle time. Beside a client that stays connected it waits the whole 40 s.

**Second reading.** Read, and run only as part of the hunt's set. Nothing patches `pg` or swallows its errors, and the second parent meets every check that the first would have.
