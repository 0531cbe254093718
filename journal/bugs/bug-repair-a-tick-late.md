# A lost copy was noticed a tick late

**How it showed.** `TestDiskCachesServeWhenNoMemoryAndNoStoredCopyIsLeft` failed once at d14f7f8a, at a load of 260. It deletes both stored copies and sells to 100 buyers.
The checker then found one copy where it wants two.

**Two causes.** With [one inventory for each node](../decisions/idle-functions.md), a round asked for inventories and only the next acted on them. The loss was noticed after 1.6 s, where it had taken
at most 1. And the test never waited for the repair. It passed only while that took less than the 2.4 s of its sale, which nothing promises. Here the first copy took 0.8 s to write.

**Fix.** An inventory that has lost a copy starts the next round at once (`TestOnlyALostCopyBringsTheNextRoundForward`). The test now waits for two files, which the checker still verifies.
