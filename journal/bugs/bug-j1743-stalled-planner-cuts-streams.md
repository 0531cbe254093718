# J1743: a planner's short stall during a release cuts other nodes' streams, within their grace

Found by a model checking the promises from outside. Five nodes run a Node.js server with `quota: 6`, whose six replicas are on
two nodes that plan nothing. Twelve event streams are open. During a release, the need falls to 4 and returns to 6, so two retired replicas
wait for their streams. Pause the site's planner for 2.5 s. Their four streams are cut, some 14 s into a `stream_grace` of 30 s, though four
replicas are ready: 3 of 3 runs at 8c0938d9, and one of one at 675cce2a. With no pause, none is cut. Killing the planner cut streams in 2 of
5 runs on swamped cores.

**Promise.** Streams get no time "if a successor needs it and their instance has failed or the function has no ready one left"
(docs/streams.md). Neither holds here.

**Cause,** by reading. A planner that was held up is `Doubtful`, and reports no ready instance (internal/plan/site/survey.go). Nodes take
`FleetReady` of 0 to mean that the function is down (internal/node/poolport.go), so `owesGrace` fails and `hurryStreams` cuts at once.
`FleetReady` also leaves out instances beyond a hold's named nodes.

**Fix.** The lead says outright that none is ready (`NoneReady`), and only if neither it nor a planner with instances was held up. If rights are missing
from its count, as while a planner changes, it first waits 2.9 s from the last ready instance that it saw. Instances beyond a hold's named nodes count.
The same word now decides a cut at a drain, the taking of an equal's last instance, the retry of a hung start and the search for a copy. A held-up planner's
zeroes no longer divide a floor's keeps either.

**Tests.** `TestNodesAreToldThatNoneIsReadyOnlyIfThatIsSo`, and `TestStreamKeepsItsGraceThoughThePlannerStalls` on real nodes.

**Cost.** If a function's last ready instances die with their node, those steps come up to 2.9 s later.
