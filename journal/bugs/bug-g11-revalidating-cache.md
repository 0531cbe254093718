# G11: a cache that revalidates in the background served the deploy's data

**How it showed.** `init` loaded prices, and a request that found them old started `go reload()` and answered. Long after a change,
about one buyer in ten got the deploy's price.

**Cause.** Each life begins with the deploy's cache, and catches up only with timers.

**Fix.** It is made loud, not right. The SDK keeps a hash of what each `GET` from `init` returned. Before a request's first call or its
answer, it lets the handler's new goroutines run. If one is fetching such a URL for the first time in this life, the request waits. If the
body is the same, it goes on. Otherwise its calls fail, it gets 502, and the log says to reload in `sdk.AfterClone`. Later requests find the
new data. The sample only waits, so one that reaches the cache readies a new instance.

A first version yielded with one `runtime.Gosched`, and let one old price in 1,000 through. The cause was not traced; the scheduler does not promise
that others run first. It now waits until none can run, for three turns at most.

Rejected on paper: refusing the deploy, which needs a sample that reaches the cache; and running the request again, or an earlier one in each
life, which would repeat what it had queued.

**Tests.** `TestRequestThatOvertakesTheFirstReloadGetsNoOldData`.

**Cost and limits.** One failed request in each life of such a program, once its data has changed or if its body differs each time. A program
that fetched anything in `init` yields once more in each request. J61 is what is left: reloads by SQL or `POST`, ones that wait first or have
failed, caches that are filled on first use, and requests that have already made a call, which are not failed halfway through.

**Second reading.** Ran a request whose first call is an `INSERT`: it was not checked until its answer, so the sale was stored from the
deploy's data, and confirmed. Statements are now checked in the goroutine that makes them (`TestCallsToHostsAndDatabases`). By reading,
calls from a goroutine that the handler starts are still unchecked, which belongs to J61.

[J61](bug-j61-caches-that-answer-while-they-reload.md) has since widened the check.

**Right for idempotent functions.** With `idempotent: true` the handler is now run again, on the new data, in place of the 502 (`TestIdempotentRequestThatOvertakesTheFirstReloadGetsTheNewData`; one more import).
Any other function keeps the 502. The reload starts only inside a request, and a handler that read its cache before that cannot be told from one that reads it after. So the first run's answer is no good, and a second
would repeat what the first had queued, against the promise that a request runs at most once.

**Third reading.** Only read what a refused statement leaves in its socket, and ran the test; nothing was found.

**Fourth reading.** Run: the second run sold twice if the sample had made the same `POST`, which was taken for a read; it is now a write (`TestSaleThatTheSampleMadeTooIsNotRunAgain`). Work that the first run left for later is still done twice, which `idempotent` allows, but once with the old data (J61). The 502 of other functions is [J350](bug-j350-one-failed-request-in-each-life.md).
