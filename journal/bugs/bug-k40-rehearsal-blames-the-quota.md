# K40: a rehearsal blamed the quota for a slow host, and advised too little for a callee

**Found by.** A model trying the operator's tools.

**Cause.** The diagnosis went by a run time that nodes smooth, which takes seconds to show a host that has turned slow. And a callee was
sized by the calls that its overloaded caller still made.

**Fix.** While requests queue, all places are taken, so places divided by answers a second is how long each is held. Each loss is judged by
that figure for the second that follows it. A callee's demand is its caller's, times the calls for each request that the caller ran.

A host that is evenly slow, within the deadline, still shows as `quota`. That is right: its time did not grow with the load, so more
instances answer more.

**Tests.** `TestAHostThatTurnsSlowIsNotTakenForTheQuota` and `TestAdviceForACalleeCountsTheRequestsThatItsCallerRefused`, on made-up readings.

**Cost.** The advice is too high for a callee that has much other traffic.

## A server's call to a function by `https` or a port failed with nothing in its log

**Cause.** The name resolves, and the kernel refuses every port but 80. The node watched only that one.

**Fix.** It sees the first packet to any port of a callee's address, and says once for each how to call the function. That takes no more descriptors.

**Test.** `TestCallToAFunctionByAnotherPortIsExplained`.
