# K67: a cut-off site's sale lost buyers on starved cores

**Seen.** `TestSiteThatIsCutFromAHolderFetchesFromAnother` once lost 12% to 429, at a load of 70. A model ran it on three shared cores, with
each refusal logged.

| During the sale | Runs | Lost |
|---|---|---|
| Builds and other tests | 3 | 0 |
| Those, and 24 busy loops | 2 | 20% and 0 |

**Cause, in the run that failed.** The sale needs 16 instances, and begins with none. The one holder within reach has room for four, which
were ready after 1 s. The first copies then took 3.5 to 4.9 s, and their clones 0.4 to 1.6 s more. So for 6 s the fleet could serve a
quarter of the load, and the deadline is 5 s. The refusing nodes that we sampled had real queues, of up to 78 requests. No node of the site
turned to the holder beyond the cut, which is what the test is about. Starved parents were taken for frozen or crawling many times; what that
added was not measured.

**Not fixed.** The test in effect times a scale-out. A longer deadline would pass a site that first waits for the wrong holder, so it would not be
as strict. The test is unchanged, and can fail at about ten runnable threads for each core.

Open. `TestSaleFromNoInstanceLosesNoBuyerOnStarvedCores` is the expected failure, on simulated cores. It does not tell slow copies from slow requests.
