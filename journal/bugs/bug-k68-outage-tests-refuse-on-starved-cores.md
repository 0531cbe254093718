# K68: tests of outages had buyers refused on a crowded machine

**Seen.** `TestFullDisksStopDeploysButNotSales` and `TestSalesAndScaleOutGoOnWhileEtcdIsDown` once had 1% to 3% refused, in the same four
seconds. A model ran them on three shared cores, with each refusal logged in all but the first row.

| Workload | Runs | Refused |
|---|---|---|
| Each test, beside builds and other tests | 3 | 0 |
| The second, with 24 busy loops during its spike | 2 | 0 |
| The second, with 60 | 2 | 13 of 8,711, and 0 |
| The first one's cluster and load, with all nodes stopped at once for 0.5 to 4 s | 7 | 0 |

**Wrong guess.** That one stall inflates the estimates of waits. The last row shows no such refusal.

**Cause, in the run that failed.** Requests of 20 ms took 50, and the quota was nearly all in use. Two were refused behind 200 others. Eleven used
up their three attempts with over 3.5 s left, early in the scale-out, while a peer with lazy clones was quoting 8.7 s.

**Not fixed.** Those eleven might have been served if a peer's refusal cost no attempt while more instances are expected. That was built, for the
first half of a deadline. In the simulator it moved the loss of six scenarios by at most 0.04 points, on three seeds each. With 36 busy loops on
three cores, the second test passed three runs without it and two with it. So it showed no gain, and was not kept, since it adds forwards to
every burst. Both tests are unchanged. The six others that once failed in this way were not run.

`TestRollingRestartLosesNoRequest` lost 161 of 1,045 orders once, at a quota of 1 and a load of 200 on 32 cores. The successor was ready
1.3 s after the old instance had gone, and the refusals that were printed came 3 s later. That was not traced further.

At about the same load, both forms of `TestPromisesHoldWhenClocksJump` had 8 and 2 buyers refused. On four cores, it then passed eight
runs of eight, as it did at 675cce2a. `TestThreeTimesTheLoadThatTheQuotaCanServe` and `TestSiteThatIsCutFromAHolderFetchesFromAnother`
failed in that crowded run too. `TestShortSoakWithFencingAndStandby` failed once on three busy cores, with no log kept, and then passed 13 times.

Open. `TestRefusalsEarlyInAScaleOutLeaveARequestItsAttempts` is the expected failure, on the router alone.
