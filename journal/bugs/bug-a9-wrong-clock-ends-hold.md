# A9: one wrong clock ended a hold after a restart of all nodes

**How it showed.** `scale 6 --hold 1h` went through a node whose clock was two hours behind. After all nodes had restarted, the hold was gone.

**Cause.** Nodes that find a request in the catalog at their start can only judge it by its recorded times, which were one node's.

**Fix.** The record now says how far its writer's clock was from [the agreed time](bug-i5-wrong-clock-misses-window.md), and readers compare it with the agreed time, not their own.

**Test.** `TestHoldStampedByAWrongClockOutlastsARestartOfAllNodes`.

**Cost and limits.** One more field in a request's record, `clock_error`. Older records read as having none.

**Second reading.** Read, and its test rerun; nothing found. A request that is stamped before the node has been overruled records no error.
