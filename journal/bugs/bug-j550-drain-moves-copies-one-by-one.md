# J550: a drain moved stored copies one by one

**How it showed.** Four sites 120 ms apart had 90 functions of 9 MB. `forktree node drain` of a node with 52 copies failed after its minute, with half of them moved. Each took 2.6 s. Before copies were handed over at all, their number did not matter to a drain.

**Cause.** A move is some twenty round trips, and one lock let only one run at a time. Even the copies that needed no move were checked in turn.

**Fix.** Copies of up to 32 MB go in 15 lanes, chosen by the snapshot's id, so one copy still has one mover. Larger ones share one lane as before, since on a slow link none of several might arrive in time.
The same drain, of 48 copies, then took 22 s.

**Test.** `TestSmallCopiesAreHandedOverSideBySide`.

**Cost.** Up to 16 copies leave a draining node at once. Hundreds of copies, or large ones, can still outlast the minute. They go on moving, and the command can be run again or given a longer `--timeout`.

**Second reading.** Run with 48 functions on five sites 80 ms apart: two nodes drained at once, and a draining node and a successor were each killed in mid-move. After each step every revision was listed on two nodes that had its file. Drains with `--timeout 4s` made progress and succeeded the third time, though one that timed out blamed a sound etcd.
