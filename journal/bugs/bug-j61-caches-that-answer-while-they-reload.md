# J61: more caches that answer while they reload gave the deploy's data (closed for replicas)

**How it showed.** [G11](bug-g11-revalidating-cache.md)'s check missed a cache that was filled by SQL, by a `POST` or by the sample, a request that had made a call before or made it in
another goroutine, and every request after a reload that had failed.

**Cause.** The SDK remembered only `init`'s `GET`s, and checked only the handler's first call.

**Fix.** It remembers the results of all HTTP calls and lone queries of `init` and of the sample's handler. A request is checked at each call and at its answer, until it has written something.
So are the writes of goroutines that its handler started. Their reads pass, or a handler that waits for several at once would fail for nothing. A reload that fails ends the life, through the new import `retire`.

As first written, a reload could end unseen while the handler opened a connection, and `TestCallsToHostsAndDatabases` failed once. The check now comes before that too. A ticker's first reload from a database failed requests as well (`TestTickersReloadFromADatabaseFailsNoRequest`).

**Tests.** Those in `stale_test.go`. `TestRequestThatCallsBeforeItReadsACacheGetsNoOldData` was an expected failure.

**Cost.** Such programs too now get one 502 in each life once their data has changed, and a new life for each request while their reload fails. A `GET` or a `SELECT` with effects can be followed by that 502.
Until a life has read again all that its snapshot had, each call and each answer first lets the other goroutines run.

**What is left** (`TestReloadThatWaitsFirstOrFollowsAWriteGivesNoOldData`), as first argued:

- A goroutine that sleeps, or makes some other call, before it reloads looks until then like one that will send a receipt. Waiting for it would put all such work before the answer.
- A reload that ends while the handler sleeps or waits for a lock looks like a call that the handler waited for.
- A reload whose URL or arguments are not start-up's, or that is a batch, looks like any other read.
- A request that writes and then starts a reload looks like one that refreshes what it has just changed, which is common. Failing it would report a stored sale as failed in every life.

**Second reading.** Six harmless programs were run on the release before too, and five that it answered now got 502: a token renewed ahead of time, a counter, a sale beside a read, a sale that the sample had made too (after it was stored), and, on every request, metrics to a host that was down.
Now a handler's `POST`, or query with a function, is a write unless `init` made it; a token is waited for but never out of date; a bare "ok" is no data; and `stale_hosts` excuses the rest (`aside_test.go`, [J350](bug-j350-one-failed-request-in-each-life.md)).
Its price is that a cache that a `POST` fills on first use is not checked after the handler has repeated that `POST` itself.

**Tried for what is left.** Two changes were written and run, and neither was kept. Holding the answer until the handler's goroutines end cured the expected failure, but a receipt sent after 1 s then delayed every answer by 1 s, and a stored sale got 502.
Matching URLs without their query caught `?t=2` after `?t=1`, but failed a request that fetched `?show=2` after `?show=1` just the same. A reload that no request waits for is now logged if it brings news.
Work that the request had left for later keeps the old data, though the request fails or is run again (`TestWorkThatAFailedRequestLeftHasNoOldData`).

**Third reading.** Any answer with `"access_token"` in it passed for a token, so a cache of settings with a map's key gave the deploy's price, and that was paid (run; the case `cache of settings` failed first).
A token must now have `token_type` or `expires_in` too, or nothing else. By reading, data beside such a whole token still passes. `stale_hosts` was only read.

**Fourth reading.** Run, and that rule had broken harmless logins: behind `{"access_token":…,"refresh_token":…}` a new life's first request failed, though no price had changed.
An answer that has only a token's usual fields is a token again (`TestTokensAreToldFromSettings`, seen to fail). By reading, one with other fields and neither `token_type` nor `expires_in` still counts as data, as in J350.

**Fifth reading.** Ran that rule on more answers, and broke it three ways. A list of valid keys, `[{"access_token":…,"scope":…},…]`, passed for a token, so a cache of them was never out of date. So did settings with a space before one colon.
And a token with a space before each colon, as Jackson prints it, counted as data. A list is now data, and spaces are left out (four more cases in `TestTokensAreToldFromSettings`, seen to fail). By reading, a lone token that the function checks buyers against still passes.

**Narrowed.** A life that has reloaded such a cache, or has a lock, [is no longer reborn for its garbage](bug-j60-batcher-with-no-timer.md), so the old data shows once in an instance and not every few thousand requests
(`TestReloadedCacheOutlastsTheGarbage`, seen to fail). By reading, that is what a replica gives that has been idle since the deploy, though not one that has just started.

**The last idea** was written and run: refuse the writes of the goroutines and timers that a failed run started, until they take a lock or a request's value, so that a shared worker goes on.
It cured `TestWorkThatAFailedRequestLeftHasNoOldData`. But the old price was still paid through a worker's channel and by a timer that took a lock, and a correct program, which sends its latest value from one timer behind an atomic flag,
then sent nothing. It was not kept, and no other fix is known.

**Second reading of that narrowing.** Only read. It holds while the life lasts; each restart that [J60](bug-j60-batcher-with-no-timer.md) lists brings the deploy's data back.

**Reading of the rule for tokens.** The last rule in `sdk/receipt.go` was only read, and its tests run. Nothing new was found: a list that is wrapped in an object, and has `expires_in`, passes for a token, as any data beside a whole token does.

**Tokens, run.** A cache of a lone token, and one of a price beside a whole token, each gave the deploy's value until its first reload was done (`TestCacheThatLooksLikeATokenGivesNoOldData`, an expected failure). There was no time to try a fix.

**Two more, from a tester of [J785](bug-j785-hang-up-before-the-first-reload.md)'s fix.** A charge that a goroutine of the handler's goroutine made went out at the old price. All of a request's descendants now wait, as its children did; a module from plain `go build` still knows only those.
That is a case of `TestRequestThatOvertakesTheFirstReloadGetsNoOldData`.
And a request that sleeps until the reload has ended answers with the old price. Counting every reload since the request began mended that, but failed requests that wait for their own fetch and use its answer (`TestRequestThatWaitsForWhatStartUpReadTooIsAnswered`), so it was undone. It is a case of the first expected failure.

**Reading of the rule for descendants.** On real nodes a tester saw a nested charge stopped, and found two regressions. A nested goroutine's earlier write, such as a metric, now ended the request's checks, so the old price was charged in 3 of 3 runs, where it had been refused.
And a handler with no cache, under `http.TimeoutHandler`, that fetches what start-up read beside a write now got 502 after a change, as one without that wrapper did already.
The new case of the test failed in 31 of 314 runs under load, and in none of 163 with a host that took 100 ms: the reload can end before the nested goroutine runs.

**A regression of that, mended.** A tester found that a nested goroutine's report then counted as the request's write, which ended its checks, so the old price was charged. Such a write waits, but no longer counts; it is one more case of that test.
What that fix costs: [J350](bug-j350-one-failed-request-in-each-life.md)'s needless 502 now also comes when the fetch and a write are in nested goroutines, as under `http.TimeoutHandler`.
The nested case also failed by chance, in 32 runs of 72 on crowded cores: a quick reload ended before that goroutine had run at all. A reload over HTTP now lets the others have their turns before it ends. The test is unchanged.
By a reviewer's reading, that wait cannot hang, and a reload from a database does not have it.

**A reload that ended while the request computed.** The test for that query showed a wider case: a handler that computed for 150 ms after it had started a quick reload paid the old price, over HTTP too.
The fix that was tried kept a reload that brought news open while another goroutine could run or a connection was being opened, until the request ended or wrote, and for 192 turns at most. That handler then got [J350](bug-j350-one-failed-request-in-each-life.md)'s 502.

**That fix was undone.** On real nodes a tester found that it made right answers wrong. A handler starts the reload, computes for 150 ms, and only then reads the price. It had got the new one, and now got the deploy's, since the answer was kept from the program.
If it next slept, or made a read in a goroutine or under `http.TimeoutHandler`, the reload ended unnoticed, and the old price was paid with a 200 and no log line, in 3 of 3 runs each. With no such wait it got a needless 502.
Programs with no cache got that too, one of them after 2.5 s where it had answered in 0.15 s. Nor did the fix cure its own case under `http.TimeoutHandler`.
The code is again what it was before, and the tester's programs answer as they did. `TestRequestThatComputesIsGivenWhatTheReloadBringsMeanwhile` has the tester's case, and was seen to fail with that fix.
What the fix had cured is open again: `TestRequestThatComputesPastTheFirstReloadGetsNoOldData` and `TestRequestThatComputesPastTheFirstQueryGetsNoOldData` are expected failures.

**Given up.** Each case that is left had a fix that was built and run, and that failed a harmless program or gave it old data; all but the tokens are told above. Taking every token for data cured both cases of `TestCacheThatLooksLikeATokenGivesNoOldData`,
and failed the request of a program that only renews its login (`TestCallsBesideARequestThatReloadNoCacheFailNoRequest`). Comparing only the fields beside a token cured one case, and failed that program once its token came with an `issued_at`.
By argument, a goroutine of the request that makes a read of its own while the reload ends looks like one that fetched the data itself.

**Since replicas became the default.** A replica loads its own data. A clone's is at most `max_age` old, or fresh if `AfterClone` reloads it. The guard is deleted.
[clone-contract-go](../decisions/clone-contract-go.md) has the test that replaces those above.
