# J1743: a planner's short stall during a release cuts other nodes' streams, within their grace

Open. Found by a model checking the promises from outside. Five nodes run a Node.js server with `quota: 6`, whose six replicas are on
two nodes that plan nothing. Twelve event streams are open. During a release, the need falls to 4 and returns to 6, so two retired replicas
wait for their streams. Pause the site's planner for 2.5 s. Their four streams are cut, some 14 s into a `stream_grace` of 30 s, though four
replicas are ready: 3 of 3 runs at 8c0938d9, and one of one at 675cce2a. With no pause, none is cut. Killing the planner cut streams in 2 of
5 runs on swamped cores.

**Promise.** Streams get no time "if a successor needs it and their instance has failed or the function has no ready one left"
(docs/streams.md). Neither holds here.

**Cause,** by reading. A planner that was held up is `Doubtful`, and reports no ready instance (internal/plan/site/survey.go). Nodes take
`FleetReady` of 0 to mean that the function is down (internal/node/poolport.go), so `owesGrace` fails and `hurryStreams` cuts at once.
`FleetReady` also leaves out instances beyond a hold's named nodes.
