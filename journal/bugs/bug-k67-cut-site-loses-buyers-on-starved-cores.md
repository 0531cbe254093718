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

**The soak, in CI.** At 4327ddd3, `TestShortSoakWithItsDefaults` had 24 good answers among 14,966, and none in its first second, before any fault.
That run recorded nothing of its host, so the cause is inferred from these runs of the same seed:

| During the load | Good | Lost after 1, 3 and 5 s | Instances after 1 s |
|---|---|---|---|
| CI | 24 | 112, 352, 1,351 | 24 |
| 14 cores, beside other work | 9,060 | 0, 5, 239 | 36 |
| 4 cores | 5,125 | 3, 14, 384 | 32 |
| 2 cores | 2,564 | 101, 111, 653 | 27 |
| 12 cores, all withheld for 85 ms in every 100 | 452 | 135, 359, 1,333 | 26 |

Too few cores do not give CI's figures, and withheld ones do. A slow disk was not tried. The soak's
deadline is 250 ms, and its test is unchanged, so it fails on such a host. It now prints how many cores went elsewhere. The same run showed
[J2300](bug-j2300-stalled-node-resets-requests-as-it-stops.md), which is fixed.

Open. `TestSaleFromNoInstanceLosesNoBuyerOnStarvedCores` is the expected failure, on simulated cores. It does not tell slow copies from slow requests.
