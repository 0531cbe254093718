# J622: a reload by a program's own pool of objects passed the deploy

**Showed.** A Java server kept prices in a Commons Pool, whose evictor dropped old ones and loaded others under TLS. The deploy did not see that timer.

**Cause.** [J470](bug-j470-pools-chores-under-tls.md) held back the evictor of every such pool, whatever it kept.

**Fix.** It is held back only if the pool's factory is DBCP's, Jedis's, Lettuce's or Spring Data Redis's.

**Test.** `TestPoolsChoresUnderTLSNeedNoExcuse`, with a pool of prices and with DBCP. The Redis clients were not run.

**Cost.** A program's own pool of connections is refused again, as in [J476](bug-j476-other-pools-chores.md).

**Second reading.** A tester ran it on a cluster. DBCP under TLS, with pooled statements and idle checks, deploys beside a pool of the program's own that calls nobody, and is refused beside one that reloads through it. Nothing was found. The Redis clients were again not run.
