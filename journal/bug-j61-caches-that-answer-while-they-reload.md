# J61: more caches that answer while they reload gave the deploy's data (open in part)

**How it showed.** [G11](bug-g11-revalidating-cache.md)'s check missed a cache that was filled by SQL, by a `POST` or by the sample, a request that had made a call before or made it in
another goroutine, and every request after a reload that had failed.

**Cause.** The SDK remembered only `init`'s `GET`s, and checked only the handler's first call.

**Fix.** It remembers the results of all HTTP calls and lone queries of `init` and of the sample's handler. A request is checked at each call and at its answer, until it has written something.
So are the writes of goroutines that its handler started. Their reads pass, or a handler that waits for several at once would fail for nothing. A reload that fails ends the life, through the new import `retire`.

As first written, a reload could end unseen while the handler opened a connection, and `TestCallsToHostsAndDatabases` failed once. The check now comes before that too. A ticker's first reload from a database failed requests as well (`TestTickersReloadFromADatabaseFailsNoRequest`).

**Tests.** Those in `stale_test.go`. `TestRequestThatCallsBeforeItReadsACacheGetsNoOldData` was an expected failure.

**Cost.** Such programs too now get one 502 in each life once their data has changed, and a new life for each request while their reload fails. A `GET` or a `SELECT` with effects can be followed by that 502.
Until a life has read again all that its snapshot had, each call and each answer first lets the other goroutines run.

**What is left** (`TestReloadThatWaitsFirstOrFollowsAWriteGivesNoOldData`), argued and not tried:

- A goroutine that sleeps, or makes some other call, before it reloads looks until then like one that will send a receipt. Waiting for it would put all such work before the answer.
- A reload that ends while the handler sleeps or waits for a lock looks like a call that the handler waited for.
- A reload whose URL or arguments are not start-up's, or that is a batch, looks like any other read.
- A request that writes and then starts a reload looks like one that refreshes what it has just changed, which is common. Failing it would report a stored sale as failed in every life.
