# J205: hang-ups could pass a server's concurrency once in each instance

**How it showed.** With `concurrency: 1`, a lane was used again one `deadline` after the server had closed its connection, while the handler could still be running.

**Cause.** A server that had answered after one hang-up was told of any number at once. Lanes beyond those that it could spare, an only lane too, were freed early so as not to idle it.

**Fix.** A connection that is closed on being told always keeps its lane until the timeout. No server is told of more at once than a quarter of its lanes, or one. What it did before earns it nothing.

**Tests.** `TestAnOnlyLaneStaysTakenWhileAHandlerMayOutliveItsConnection` and `TestAnsweringOneHangUpEarnsAServerNoMoreSpareLanes`. Both failed before.

**Cost.** With a `concurrency` under 4, such a server's first hang-up idles a lane for the `timeout`, once in each instance. Any server hears of many hang-ups in turn, so a handler that ignores one delays the news of others.
