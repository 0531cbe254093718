# M11: a release that lowered `timeout` failed requests of the old revision

**Found by.** A model testing releases and renewals from outside.

**Seen.** 10 of 283 requests got 502 `node_lost`, with no fault.

**Cause.** Gateways took the new manifest at once, and called a peer lost that was still within the old `timeout`.

**Fix.** They join it with [the outgoing snapshots](../decisions/outgoing-snapshots.md). So they do for `idempotent`, which had the
same mistake, and planners for `calls`.

**Test.** `TestReplacedRevisionCountsForAsLongAsItMayRun`.

**Cost, and what is left.** For 45 s after such a release, a lost node is noticed no sooner than before it.
