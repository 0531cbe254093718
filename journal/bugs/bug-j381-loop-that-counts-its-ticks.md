# J381: a loop that counts its ticks called early as a life ended (closed)

**How it showed.** A background loop ticks each minute, and releases a hold on the fourth tick after it was taken. A life that ended at once made that call within 6 s. In the release before it was never made, and nothing was counted.

**Cause.** A loop's last round comes early, and the fix for [J321](bug-j321-batch-that-waits-for-an-age.md) added three more.

**Fix.** Those three are for a batch that waits for an age, and such a loop looks at the clock. The build's edit of package `time` now tells of that, other than for the standard logs. Any other loop gets them no sooner than its own pace would bring them.
The ones that then fall beyond the grace are run as the life's last act, with calls and log lines that reach nobody. If one tries to send something, the life counts as cut off.

**What failed.** At first only comparisons of times counted as a look. A loop that notes `time.Now` in one round and compares in the next then lost its batch unseen, which the new test showed.

**Tests.** `TestLoopThatCountsItsTicksCallsNoSoonerThanItsTime`, which was an expected failure and now also wants the count, `TestLaterRoundsSendWhatIsDueWithinTheGrace` and `TestLifeWhoseCountingLoopsHoldNothingIsRebornInPlace`.

**Cost.** A test for nil in `time.Now` and six more functions. A slow loop that sends its batch on each fourth tick is the same program as the hold's, so its batch is now counted as cut off, and not sent.

**What is left** (`TestLastRoundOfALoopThatCountsItsTicksCallsNoSoonerThanItsTime`, an expected failure). The last round itself is early. A loop that releases a hold on the next tick and one that stores orders on the next tick are the same program,
and without that round [confirmed orders are lost](bug-g3-slow-batcher.md), which is worse. By reading, so are the further rounds that all loops get while one may feed another, and the three of a loop that both counts and looks at the clock.

**Second reading.** Run: a slow loop that keeps a tick's own time, and first compares it a round later, was taken for one that counts, and its batch was lost unseen, which this fix had caused.
A loop that looks at the clock in the rounds that reach nobody, and tries no call there, now gets its later rounds after all (a case of `TestLaterRoundsSendWhatIsDueWithinTheGrace`, seen to fail).

**Given up.** The two loops under "What is left" are one program, and need opposite treatment. The other choice was run too: with no early round for a loop whose tick lies beyond the grace, the expected failure passed,
and three batchers of `TestEndingLifeEmptiesEveryLoopsQueue` each lost all of their 15 confirmed orders.

**Since replicas became the default.** No timer fires early. A slow batcher now needs `OnFlush`. It is right in replicas and in clones.
[clone-contract-go](../decisions/clone-contract-go.md) has the test that replaces those above.
