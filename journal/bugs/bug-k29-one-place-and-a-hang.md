# K29: a function with one place refuses all buyers while a scrape or a handler hangs in it

Open. Found by a model reading the manual for admitted faults.

**How it shows.** With a `quota` and a `concurrency` of 1, buyers are refused until the instance has been replaced. With a `timeout` of 2 s and a `grace` of 3 s, five kinds of
hung handler cost 6 to 8 s. One that spins without a call costs a `grace` more.

**Why no fix is possible.** A buyer needs a second instance, which the quota forbids; or a place beside the hung request, which the `concurrency` forbids; or the end of this instance.
Until its `timeout` and `grace` are over, nothing tells a request that hangs from a slow one that will finish. To end its instance sooner would trade refusals, which buyers can repeat,
for lost work. A Go scrape is already told to give up after a quarter of the `deadline`, and a server with a free worker serves beside one.

**Test.** `TestTheOnlyInstanceServesBuyersThoughAScrapeHasBlockedIt`, an expected failure.
