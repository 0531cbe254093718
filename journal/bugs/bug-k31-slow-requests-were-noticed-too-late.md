# K31: a burst of slow requests is refused while quota is free

Open, for a start that ends within about 70 ms of the longest wait in a queue, which is seven eighths of `deadline`.

**Found by** a model that measured [sizing by open requests](../decisions/open-requests.md).

**How it showed.** Seven slow requests followed quick ones. Six were refused if a start took half of a deadline of 250 ms, and three
to six if it took 70% to 80% of one second.

**Cause.** A request had to run for 100 ms before it counted as slow, however little time that left for the starts.

**Fix.** That wait shrinks to a quarter of the time that a start leaves, but not below 12 ms or twice the usual request. Starts of
150 ms now suffice for a deadline of 250 ms, and of 800 ms for one second.

**What is left.** When the burst comes, nothing tells it from seven quick requests. Seeing that, and moving some to nodes with rights,
takes time. Without that wait, every short queue would start an instance for each of its requests.

**Tests.** `TestBurstOfSlowRequestsIsServedThoughAStartTakesMostOfTheDeadline`, and as an expected failure
`TestBurstOfSlowRequestsIsServedThoughAStartOnlyJustFits`.

**Cost.** With such tight starts, a shorter stall now starts instances that turn out not to be needed.
