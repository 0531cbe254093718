# Where a request goes

**Problem.** The busiest of 40 sites gets a sixth of the on-sale and has room for a third of that. A request takes 3 ms;
a planner's news is 25 ms old, and the lead's 100 ms.

**Plans give weights, replies give waits.** A request stays at its node if the wait is no longer than its own run.
Otherwise the node draws two peers by the planner's weights and takes the one that last quoted the shorter wait. Every
reply carries a quote. A node that has gone silent gets dearer with each request sent to it, long before it is declared dead.

**Exports do not queue first.** Comparing waits plus round trips would fill the busy site's queues to 20-60 ms for all its
buyers. So the planner says what share of the overflow the site cannot take, and that share leaves at once. The lead
matches excess to spare room, nearest first, and lets the smallest excess choose first. Sites that will be needed are
listed early with no weight, so that connections are open by then.

**Refusing and parking.** A request is refused at once unless some queue can start it in two thirds of its deadline.
But while an image is on its way, one that has nowhere to go waits at its node until its time is nearly up: capacity
appears all at once, and the last 200 ms of buyers are then still in time.

These were reasoned and then checked in the simulator, not built each way. At the peak of `onsale-800` the median was
3.45 ms for a 3 ms function, and the p99 24 ms, which is the round trip of the requests that must change site.

**Found on real machines:** estimates of the wait can be badly wrong while a machine is short of CPU or pages. The wait
is now never taken to be less than the time that the first request in the queue has really stood there.

**A toll on hops.** On 100 small machines every node came to forward all of its own requests while running others', since
the best of several stale quotes always beats one's own queue. Hops now pay a toll that follows how late they really
come back, and a node that refuses is offered less (see real-machines.md). In the simulator the toll then held back the
busiest site's exports, and the p99 of a 400-node on-sale rose from 24 ms to 115 ms. Exports that the lead has found
room for are now exempt.

**When the lead dies on the ramp** its last weights stay in force. On one seed of `faults-800` two leads and the busiest
site's planner died in a row; for 1.3 s that site sent its excess to places that had filled up, and 0.85% was lost. A
request whose weighted draws find only long waits now tries the listed sites evenly, which brought that seed to 0.11%.

What is wrongly taken for overload on a starved machine is in [refusals.md](refusals.md).

How the weights allow for slow nodes, and how a busy site gets its rights back, is in [uneven-nodes.md](uneven-nodes.md).
