# K30: a request got an EOF from a healthy gateway

**Found.** Once, by a model's [check of the promises](../measurements/promise-checks.md). The request did not run.

**Cause.** Not proved for that case, but its times fit: the gateway closed a connection that had been unused for 10 s as its first
request came. Clients repeat a request after a bare close only on a connection that they have used before.

**Fix.** Such a connection is sent a 408 that says that nothing has run, and is closed without a reset.

**Test.** `TestFirstRequestThatCrossesItsConnectionsEndIsToldThatItHasNotRun`.

**Cost.** The connection lasts 0.5 s longer. Used ones are still closed silently, since a 408 would defeat their clients' own repeats.
