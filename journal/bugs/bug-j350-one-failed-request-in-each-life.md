# J350: a cache that answers while it reloads fails one request in each life (closed)

**How it showed.** After a price had changed, 18 of 1,000 buyers of [G11](bug-g11-revalidating-cache.md)'s shop got 502. A server answers them all.

**Cause.** That is how G11's fix keeps the deploy's price from them. The reload starts only inside a request, which may have read the cache by then.

**Why it stays.** A life could be right only by running the reload before it serves, or the request twice.
That shop's sample never reaches the cache, so a deploy does not see the reload. Nor could one be started apart from its handler, whose lock or flag it may release.
A second run repeats what the first left in memory, and a handler that queues an order under a lock cannot be told from one that only reads.

**What can be done.** A reload in `sdk.AfterClone`, or `idempotent: true`, avoids it. `stale_hosts`, which servers had already, now excuses a function's host or database whose data it does not keep. That needed the import `may_be_stale`.

**Tests.** `TestRequestThatOvertakesTheFirstReloadIsAnswered`, an expected failure, and `TestCallsBesideARequestThatReloadNoCacheFailNoRequest`.

**Second reading.** Only read, and nothing was found.

**Tried.** The narrowest second run was written and run: only for a `GET` whose first run had made no call. It answered the expected failure's request, and sold one order twice in a handler that queues it under a lock
(`TestOrderThatIsQueuedBesideTheFirstReloadIsSoldOnce`, which stays). That handler and one that reads its cache under a lock both take a lock, start the same read and make no call, so the change was dropped.
G11's fix stays: a 502 that says why is better than the deploy's price, which one buyer in ten got with no sign.

**Wider for a time.** A fix for [J61](bug-j61-caches-that-answer-while-they-reload.md) held a reload open while its request computed. A tester found that five programs with no cache, whose start-up had only made the same read, then got this 502 or were slowed by seconds. That fix was undone.

**Since replicas became the default.** The guard that failed the request is deleted. A replica has fresh data, and a clone answers with data that is at most `max_age` old, as in J61.
[clone-contract-go](../decisions/clone-contract-go.md) has the test that replaces those above.
