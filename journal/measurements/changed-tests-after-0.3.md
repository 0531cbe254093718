# Tests that changed after 0.3, and what became of them

Models that had not written the changes read them, and named those that looked weaker. Another then put each back and ran it, or
compared it with what had replaced it. That brought one bug to light, [J1880](../bugs/bug-j1880-replica-starts-without-its-data.md), which is open.

## Put back

| Test | What it had lost | Now |
|---|---|---|
| `TestRotationDuringAnOutage…`, `TestErrorPageUnderTLS…` | They pinned their instance. | No pin, and an instance from before the outage must still run. If a replica that started in the outage gives the quote, that counts as J1880, which also has a test of its own. |
| `checkState`, in runtime/process | K45's saved group on a clone with no `User` | Only the image's test excuses it. Passes. |
| `TestOrdinaryDriversLogIn…` | A password in a file that a restart removes | It searches before the restart too. Passes. |
| K2's expected failure | A doubt satisfied it. | It follows a doubt to its verdict, and has a longer error too. Both show the bug. |
| `TestFleetKeepsSellingThoughReleasesOutpaceItsCopies` | Its link of 100 Mbit/s | That case is an expected failure of J161, with the former limit of 0.1%. It lost 3.5%. |
| T4's test | A pool of two connections | `TestOpenRowsOnBothOfTwoConnectionsLeaveRoomForASecondQuestion` passes. |
| J1308's test | A reset during an open loan | `TestSettingThatAnotherClientResetsDuringALoanStaysReset` passes. Its pooler has one session, so that the reset meets the loan's. |
| K73's test | A voter that gives up after 3 to 10 s | It waits 10 s. Passes. |
| The scrub's test | A compacted record | Every row also runs after a real compaction. Passes. |
| `TestOnlyANodesLastInstanceStays…` | The short notice | Three rows have it. Passes. |
| `TestConfirmedOrdersArriveOnce…` | Its `timeout` of a minute | Back, and passes. The newer row `renewal` keeps 5 minutes, since its statements wait for over 30 s by design. |
| `TestUploadThatIsCutShort…` | A small upload that is cut | `TestSmallUploadThatIsCutShortFailsAndRunsNothingInItsBody` passes. Since [R5](../bugs/bug-r5-a-queued-upload-outlived-its-client.md), it may also be refused as not begun. |
| `TestFormat2CannotRewrite…` | A rollback of a record in the present format | `TestNoEarlierFormatCanRewriteWhatThisOneHasAdded` has that too, and asks for a format above 3. Passes. |
| `TestDeploySaysWhatEveryCloneWouldDo` | Late calls and a buffered id, before 0.3 | Expected failures of K10; see [K55](../bugs/bug-k55-deploy-tests-lost-their-cases.md). |

## Left as they are

The behaviour changed on purpose, so the former test cannot pass.

| Test | What changed | What holds it now |
|---|---|---|
| `TestACallOutlastsARequestThatWasAnswered…` | A timeout no longer ends a call that nothing ties to its request, since such guesses [lost orders](../bugs/bug-t2-flush-refused-after-timeout.md). So a server's call that does not pass the id on runs to its end. | `TestARequestsTimeoutEndsOnlyTheCallsThatItIsKnownToWaitFor` has an exact outcome for each clue, and for none. |
| `TestStreamsDoNotKeepRoomThatIsNeeded` | An equal's claim [waits for the grace](../bugs/bug-n4-an-equal-cut-streams-at-once.md). | `TestStreamsLoseTheirGraceOnlyIfAHigherPriorityTakesTheirRoom` has the former case, and demands the room after the grace. |
| `TestOnlyASampleCanMarkItsCalls` | A copied mark counts [after the sample's answer](../bugs/bug-z4-sample-mark-lost-after-answer.md) too. | `TestASamplesMarkGoesWithTheCallsThatCopyIt` demands that no other call has it. The gateway's tests show that a buyer's own is removed, in HTTP/1.1 and HTTP/2. |
| runtime/process/reloads_test.go | A server that reloads, and was stored with no `max_age`, gets no clones at all. | `TestServerWithNoStatedAgeThatReloadsDataRunsAsReplicas`. Those replicas are subject to J1880, where the clone was refused. |

## The last fixes, from 191e63c5

A model that had not written these changes read them against the old versions, and ran nothing. Those that are not listed only
gained cases, followed a new signature, or went from an expected failure to an assertion. The tests that were put back for K50, K52,
K53 and K58 to K64 are that reader's own, and have had no second reading.

| Test | Verdict |
|---|---|
| `TestServerEndsTheHalfSentTurnOfAFrozenNode` | Stricter in its fault and its cases, and it asserts. It first allowed 30 s for 4 s. With 4 s put back, the fix had to be made quicker. |
| `TestCalleeRunsThoughItsCallersMinFillsTheRoom` | It now asserts that nothing is lost. **The `min` may dip,** since the product now lends a callee one place. Its first case, of two nodes, is gone. |
| `TestServerThatReadsNoBodyAndIgnoresClose…` | Stricter, on a real server. It wants an error where such a server's success had been passed on, since the body is now withheld. |
| `TestRotationDuringAnOutage…`, `TestErrorPageUnderTLS…` | Stricter for clones and for instances from before the outage. A later replica's wrong quote counts as J1880, and fails nothing. |
| gateway/unknowable_test.go, and K17's test | Each case has a successor on real sockets or nodes. K19's stops the entry node until after the bound, so it could not show a fix. |

## The fixes from c03f4e22

A model that had not written these changes read them against the old versions, commit by commit. Those that are not listed only
gained cases, followed a new signature, or went from an expected failure to an assertion.

| Test | Verdict |
|---|---|
| `TestServerEndsTheHalfSentTurnOfAFrozenNode`, and its twin on a Unix socket | **A little looser.** The 4 s now count from the freeze and not from the lock, and one more look begins after them. It also demands that the node stays frozen. |
| `TestReplicasWithNoRecordMayDoWithoutAHost…` | It asserts, but **not the former case.** With no replica's start on record, the expected failure wanted the rotation allowed, and the test now wants it refused. That is a limit of [J1547](../bugs/bug-j1547-upgraded-replicas-get-no-new-secret.md)'s fix. The case that found the bug passes on nodes of 0.3. |
| `TestServerThatOutlivesItsScriptGetsTheImagesSignal` | **Gone with the fix** that it showed. Its successor has [J2043](../bugs/bug-j2043-stop-signal-under-a-script.md) as an expected failure, with SIGINT for SIGQUIT, and still demands SIGTERM for a server that handles only that. |
| `TestConnectionThatCarriedATrailerIsReusedOnly…` | Gone with its mechanism, which [Jetty took for a flood](../bugs/bug-j2131-jetty-takes-settings-for-a-flood.md). Its successor demands that the next request may be sent again, and only behind a trailer. |
| `TestProcessesThatAServerStillNeedsOutlast…` | Stricter. The case with other input had moved from `sh` to `bash`, and now has both. The new case of an idle relay does not run as a clone. |
| K71's and K75's expected failures | Each has a narrower case. Their former cases are now asserted, K75's only for the minute in which the kernel keeps the socket. |
| `TestCalleeRunsThoughItsCallersMinFillsTheRoom` | Stricter: the `min` may dip by two in all, at any time. Its case of two nodes is back, as a test of its own. |
| `TestLoanPassesOnFromASite…` | **Weaker,** with the behaviour. It wanted a loan to pass through three sites, one at a time. Now it passes on once, no sooner than after 5 s, and the first site keeps its leave. The third site is J2060, an expected failure. |
| `TestTrialIsOverOnlyOnceItsCloneHasHadItsGrace` | Changed with the behaviour. `TestGraceOfATrialCloneHoldsUpAStopButNoRollback` demands the same wait of `AwaitTrials`. **No test shows that a stopping node calls that.** |

Another model read the tests from cbf5f8a5 to 4327ddd3, and found none less strict. A third read the two adapted scripts. K5's is as strict.
K3's has the same trigger and verdict, but no longer runs beside 0.2.

The two tests that changed with [J2125](../bugs/bug-j2125-node-without-the-badge-clones-no-image-with-a-user.md) are stricter, by another model's reading. One had lost the case of `access`, which is back.
