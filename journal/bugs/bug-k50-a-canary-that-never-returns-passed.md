# K50: the release test passed a canary that never came back

**Found by** a model that read the tests which had been eased after failures.

**How it showed.** Since aa729239 the canary's lower bound left out the nodes where it had yielded, for however long.

**Cause.** The first test was wrong: it asked for 10% in any three seconds, though the manual gives less to a canary on a full node
with a queue. Its successor asked nothing of such a node.

**Fix.** Each sample is still judged where a share was owed. Beyond that, one sample must meet the first bound over all nodes, and
before and after it every node with instances must run the canary. The system needed no change.

**Tests.** `TestReleaseSplitAndRollbackUnderLoadLoseNothing` gave 8.6% to 10.0% in its first sample, in four runs on four shared cores.
`TestCanaryDoesNotYieldWithoutNeed` takes away each condition of a yield in turn.

**Left.** On real nodes no test tells a rare needless yield from a needed one, since 12 ms of queueing justify it.
