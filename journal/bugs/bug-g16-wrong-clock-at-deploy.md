# G16: one wrong clock at deploy froze time.Now on other nodes

**How it showed.** With a snapshot from a clock that was an hour ahead, a clone's time was an hour ahead and stood still.

**Cause.** The worker kept the wall clock from going back, starting from the snapshot's reading.

**Fix.** The wall clock is the node's own, as on any server. Only the monotonic one never goes back. The snapshot's age is then unknown, so
the SDK, which sees that the two clocks have slipped, takes every loop to be overdue, and keeps other timers at their time of day.

**Tests.** `TestClocksNeverGoBack`, which asserted the old behaviour and now wants the node's time, and
`TestSnapshotFromAClockThatWasAheadIsTakenToBeOld`. Both edit the snapshot's recorded time; no machine's clock was set.

**Cost and limits.** `time.Now` can go back when a node's clock does. Once the wrong hour has passed, the snapshot looks an hour younger
than it is, so a reload can be one period late, and a cache that goes by `time.Since` expires late by the hour.

**Second reading.** Read the code and ran its tests; found nothing. The changed test is as strict, and now also wants the wall clock to
move.
