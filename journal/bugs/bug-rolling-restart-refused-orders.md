# A rolling restart refused orders beside free room

**How it showed.** Three of four nodes were stopped and started in turn behind HAProxy, at 30 orders a second, with a checkout that calls a second function. 13 of 1,501 orders got 429.

**Reproducing it.** Two small Node.js servers stood in for the two functions. With quick clones, or replicas of 1.8 s, nothing was lost. It takes a start that outlasts
the drain's fixed pauses and a request's patience, as on the three busy cores where it was found. Replicas of 3.5 s lost 102 of 946, and clones with a hook of 2.5 s lost 64 of 966.

**First cause.** A drain waited for other nodes to get the image, and then for half a second, but never for their instances. It now waits for those: see [slow starts](../decisions/slow-starts.md).

**Second cause.** We took that for the whole of it, but the slow clones still lost 46 of 948, now just after a node had come back. That node had timed no start, so it began an instance for the first request that entered it.
The site wanted one instance, two nodes had one each, and the tie went to the first by name. So the only ready instance was retired, 2.3 s before the other could serve. (Its node restarted before its events were read; the times fit, and a test of the planner shows the tie.)
A node with a ready instance now comes first. A new planner also keeps slow starters for four start times, since the returning node may be the planner.

**After.** The replicas lost none of 986 with the first fix, and none of 996 with both. The slow clones lost none of 978 and of 942. The six real services were not run again.

**Tests.** `TestDrainWaitsForASuccessorThatStartsSlowly`, `TestInstanceThatIsStartingDoesNotTakeTheTargetOfOneThatIsReady`, `TestNewPlannerKeepsSlowStartersForAWhile`.

**Left.** With all four nodes and the load on one core, 4 orders of about 800 ran into the checkout's own limit of 2 s, before and after, and none got 429. The site then runs up to ten instances where one would do, since it takes a wait for the processor for demand.
