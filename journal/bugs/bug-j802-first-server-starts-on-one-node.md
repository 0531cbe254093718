# J802: a minimum that fills the quota can start on too few nodes

**How it shows.** With `min` and `quota` both 8 and four idle nodes, the first server that they had seen ran all its instances on the deploying node, in seven runs of seven. `scale 8 --nodes` with all four then fails, and says why.
Later servers did so in none of seven runs, and in two of eight on crowded cores. Found by a tester of [J700's fix](bug-j700-every-node-named-beside-a-full-minimum.md).

**Cause.** The other nodes have no room for a server until their first trial of CRIU has ended, which takes about a second. By then the minimum was complete, and with no spare right no instance can move.
Two more causes showed in the planner's tests. A site did not wait for a copy if its other nodes had room enough. And beside named nodes, rights that were on the move counted twice, which let the minimum go elsewhere.

**Fix** (`spreadMinimum` in `plan/fleet/floor.go`). If a function has no instance when the lead first sees its snapshot, and its minimum fills the quota, only a quarter starts until every site and every reporting node has said whether it fits, or for 5 s.
Until that minimum is first complete, and for 10 s at most, it also waits for slower copies. Demand and scale requests are not held back, and nor is an instance that is replaced later.

**Test.** `TestMinimumThatFillsTheQuotaStartsOnNodesThatReportItLate` and `TestMinimumThatFillsTheQuotaStartsOnNodesThatAreStillChecking` fail without the fix. `TestNewMinimumWaitsOnlySoLongForANode` bounds the waits.
With a first Node.js server on four real nodes, in one site and in two, the request failed in four runs of four before, and succeeded in eight of eight after.

**Cost.** Such a minimum is complete up to 5 s later if a site is down or a node is slow to report, and up to 10 s later if a node's copy is slow. Summaries and plans have one more field each, which older nodes ignore.

**Limit.** A node that takes longer, or joins later, gets no instance, and a request that names it fails with its reason. So may one that names more than four nodes, [as before](bug-j700-every-node-named-beside-a-full-minimum.md).

**Second reading.** With a site dead, a tester's first deploy or restart of all nodes ran one instance for up to 5 s, where it had the whole minimum at once.
