# J1362: streams on two draining nodes keep all rights, and the function is down for their `stream_grace`

Found at 0632ee54 by a model trying to break the fixes. The fix of [J1002](bug-j1002-stream-holds-the-last-right-at-a-drain.md) misses it.

**How it showed.** Five nodes run a Node.js server with `quota: 2` and `min: 2`, on two of them. Open an event stream on each replica,
and run `node drain` on both nodes at once. Requests to the other nodes get 429 from second 2 to 31. 2 runs of 2, and likewise at
a219218a. With no streams, none of 166 requests is lost.

**Promise.** Streams get no time if a successor needs their place and the function has no ready instance left. A drain loses no
request if the other nodes have room.

**Cause.** `freeARight` in `internal/plan/instances/streams.go` acts only if one node's instances hold all of the fleet's rights.

**Fix.** It counts the rights in use on all draining nodes.

**Test.** `TestStreamsOnTwoDrainingNodesDoNotKeepAllRights`.
