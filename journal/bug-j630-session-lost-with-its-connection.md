# J630: a replaced connection loses what start-up left in its session (open in part)

**Seen.** After [J456](bug-j456-pythons-default-pools.md), a server that ran `SET TIME ZONE` once on its pool's connection deployed, and its clones had another zone. So too with a temporary table, and with a Django thread in a transaction.

**Cause.** Python's agent took every idle connection for empty, and a Django connection for idle from its last request on.

**Fix.** In the parent the agent reads the statements that pass through either library. A connection that was sent a lasting one is neither marked nor replaced, so the deploy is refused as before J456.
One that a connection gets twice is a habit, and does not count. Django's connection loses its mark when it is used, and is replaced before any use outside a transaction.

**Test.** `TestPythonsPoolsReplaceNoConnectionThatHoldsSomething`; five of its cases failed first. MySQL's statements were not run.

**Cost.** A server that sends `SET` in each request is refused again if its warm-up sends one sample, as with `concurrency: 1`. `warmup_requests: 2` cures that.

**Open.** A statement on the driver's own cursor is not seen, which the test's last case shows. By reading, neither is one that start-up sends twice, and a pool that checks its connections has always lost such settings, in any language.
Such a server loses them at its database's first restart too. There was no time to try more.
