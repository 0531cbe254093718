# N17: planners knew only the main revision's calls

**Found by.** A model testing the planners from outside.

**Seen.** A function that only the other side of a split called was not planned for as a callee.

**Cause.** A node took `calls` from the main revision alone.

**Fix.** It takes those of both sides, and of [the outgoing snapshots](../decisions/outgoing-snapshots.md).

**Test.** `TestReplacedRevisionCountsForAsLongAsItMayRun`.
