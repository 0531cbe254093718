# J205: hang-ups could pass a server's concurrency once in each instance

**How it showed.** With `concurrency: 1`, a lane was used again one `deadline` after the server had closed its connection, while the handler could still be running.

**Cause.** A server that had answered after one hang-up was told of any number at once. Lanes beyond those that it could spare, an only lane too, were freed early so as not to idle it.

**Fix.** A connection that is closed on being told always keeps its lane until the timeout. No server is told of more at once than a quarter of its lanes, or one. What it did before earns it nothing.

**Tests.** `TestAnOnlyLaneStaysTakenWhileAHandlerMayOutliveItsConnection` and `TestAnsweringOneHangUpEarnsAServerNoMoreSpareLanes`. Both failed before.

**Cost.** With a `concurrency` under 4, such a server's first hang-up on a long request idles a lane for the `timeout`, once in each instance. Any server hears of many hang-ups in turn, so a handler that ignores one delays the news of others.

**Second reading.** Run, and the fix had caused an outage: with Node.js at the default `concurrency` of 1, one buyer's hang-up every 0.7 s idled all four instances, and 234 of 400 buyers were lost, where none was before. A server with no lane to spare is now told only once a request has run for a quarter of its `timeout`, until it has answered after a hang-up, and none is lost (`TestHangUpOnAShortRequestDoesNotCostAnOnlyLane`, seen to fail). The cost is that such a server hears of its first hang-up late, or not at all.

**Third reading.** The tests of hang-ups were run and passed, and the repair was read. A server that has answered one hang-up, or timed out on one, is told at once of the next, which can still idle an only lane once in each instance.
