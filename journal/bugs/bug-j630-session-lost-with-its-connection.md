# J630: a replaced connection loses what start-up left in its session

**Seen.** After [J456](bug-j456-pythons-default-pools.md), a server that ran `SET TIME ZONE` once on its pool's connection deployed, and its clones had another zone. So too with a temporary table, and with a Django thread in a transaction.

**Cause.** Python's agent took every idle connection for empty, and a Django connection for idle from its last request on.

**Fix.** In the parent the agent reads the statements that pass through either library. A connection that was sent a lasting one is neither marked nor replaced, so the deploy is refused as before J456.
One that a connection gets twice is a habit, and does not count. Django's connection loses its mark when it is used, and is replaced before any use outside a transaction.

**Test.** `TestPythonsPoolsReplaceNoConnectionThatHoldsSomething`; five of its cases failed first. MySQL's statements were not run.

**Cost.** A server that sends `SET` in each request is refused again if its warm-up sends one sample, as with `concurrency: 1`. `warmup_requests: 2` cures that.

**Second fix.** Reading statements misses the driver's own cursor and stored functions, so the parent now asks PostgreSQL itself whenever a connection goes back to SQLAlchemy, Django or Active Record.
In Python the connection that replaces it in a clone is given its settings and role, also in a pool that pings. An advisory lock cannot be given to every clone, so the agents mark that socket and the deploy is refused.

**Tests.** Six more cases of that test failed first, as did `TestLockThatAStoredFunctionTookIsKeptOrRefused`. By hand: psycopg 3.1 under TLS, and cursors whose rows are dictionaries. SQLAlchemy 2, Rails 7 and PgBouncer were not run.

**Cost.** One more query in the parent for each connection that comes back, for at most 3 s in each process, after which nothing is known. One more in a clone for each replaced connection that had a setting.

**What the second fix broke.** A tester of it found four harmless servers that had been right before. Each now has a case, in that test or in `TestBareHTTPConnectionIsLeftToAProgramThatConnectsAgain`, which failed first.

- The parent's settings overwrote those that a connect hook had just made, so clones read the schema of the deploy's day. The parent now asks also once the hooks have run, and only what has changed since is restored.
  That costs it one more query for each new connection, out of the same 3 s, and a clone one for each setting.
- Workers of `gunicorn --preload` all asked at once on the socket that they had from the fork, and hung. Only the process that opened a connection asks now.
- A superuser's setting that a stored function had made failed each clone's first call. A setting or role that PostgreSQL refuses is now left out, and so lost, as it was before.
- A program's own `SO_PRIORITY` of 3 was taken for the mark of a lock. The mark now has an unusual `TCP_LINGER2` too.

**Options that were turned down,** by reasoning. A temporary table that PostgreSQL reports is not refused: one that is left from loading data is harmless, and a missing one usually fails its call.
Nor does the relay refuse a `SET` that new connections lack, since tools for migrations leave such settings on the pools of harmless servers, and it cannot read TLS.

**Open.** Other pools that check their connections still lose all three, which the test's last case shows, and Active Record loses settings. In Python that remains for MySQL and asyncpg, behind a pooler, and for a temporary table
or a custom setting that is not refused. Settings are lost too if a hook leaves its transaction open, on a connection from a fork, and once the 3 s are used up, which 6,000 checkouts did; in the last two a lock goes unseen as well.
Such a server loses them at its database's first restart too.

**Second reading.** A tester ran SQLAlchemy and Django on a local cluster, before and after the second fix. A stored function's setting is kept, its lock is refused under TLS, and pools with a heartbeat or a reload still deploy.
Four faults came with that fix. The parent's settings overwrote what the program's own hook had just set on a clone's new connection, so clones read an old schema. Workers of `gunicorn --preload` all asked on the connection that they had inherited, and hung in 5 of 5 deploys.
A setting that only a `SECURITY DEFINER` function may make failed each clone's first query. And a program that gave an HTTPS socket the priority 3 was refused for a lock. As before, a setting made after 6,000 uses of the pool is lost with no warning, since the 3 s are spent.
The changed tests are stricter, and passed 4 runs (Python) and 6 (Ruby). Ruby's agent was otherwise only read.

**Third reading.** A tester ran the four harmless servers again on a local cluster, and they deploy and are right. So are a hook that runs at checkout, a lock that was released, and a database that denies `pg_locks` to SQLAlchemy, Django and Active Record.
One needless refusal came with the second fix: a connect hook whose stored function takes a lock on every new connection, which clones did hold before. As before, a setting of a `first_connect` hook is lost.
The changed tests are stricter, and passed one run. Reading them showed no likely failure by chance.

**Third fix.** Two more ways to lose a setting are closed, each with a case that failed first.

- A hook's setting or role that start-up has reset is reset on the new connection too.
- A connection that the parent finds ended, as a timer does after the node has closed it, hands its settings on as it would in a clone.

A third was undone. Beside a hook that leaves its transaction open, the parent read the settings with `SHOW`, and a clone committed that transaction before it restored them.
A tester's clones then stored rows and kept a time zone that a normal process rolls back. That was worse than the lost setting, which is an expected failure again.

**Given up** on the rest. Three attempts were built and run, and failed.

- A child kept what its parent had known at the fork. That restored the parent's setting, and also one that the child had reset. To let children ask is what hung gunicorn.
- A clone restored every setting that its new connection lacked. That kept a `first_connect` hook's, and made a clone read-only whose hook had rightly stopped doing that.
- With no limit on asking, 3,000 checkouts took 9 to 10 s in place of 1.5 s, so a start-up with 40,000 would run out of time.

The test has the first two's programs, both the lost setting and the harmless one. For other pools and drivers, poolers, temporary tables, custom settings and a superuser's nothing was built, and no proof is claimed.
The argument is above: the relay cannot read TLS, and what a migration leaves on a connection looks like what a program needs there.

**Closed by [the contract](../decisions/clone-contract-servers.md).** With its manifest unchanged the program runs as replicas, and is right. Under `clone:` the connection refuses the deploy, whatever the library. An author who lists its host under `checked_connections` all the same gets the failure; making the setting in the `after_clone` hook, or for each connection, is right.
`TestProgramsThatMisledTheOldChecks` takes the place of the tests above.
