# J381: a loop that counts its ticks calls early as a life ends (open)

**How it shows.** A background loop ticks each minute, and releases a hold on the fourth tick after it was taken. A life that ended at once made that call within 6 s. In the release before it was never made, and nothing was counted.

**Cause.** A loop's last round comes early, and the fix for [J321](bug-j321-batch-that-waits-for-an-age.md) adds three more.

**Why it stays.** No code was tried. A loop that sends its batch on each fourth tick is the same program, and needs those rounds. Without them both calls are lost unseen, which is worse.

**Test.** `TestLoopThatCountsItsTicksCallsNoSoonerThanItsTime`, an expected failure.
