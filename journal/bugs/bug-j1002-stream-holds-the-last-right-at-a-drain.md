# J1002: at a drain, one open stream keeps a function with a quota of 1 down for all of `stream_grace`

Found by a model testing the core from outside, at a219218a.

**How it showed.** Deploy the server of [J1000](bug-j1000-stream-strands-a-right.md) on four nodes, with `quota: 1`.

1. Open `/function/shop/events` at a node that has no instance, and send ten requests a second to the three such nodes.
2. Run `forktree node drain` for the instance's node.

The instance is retired within seconds, and keeps the only right for the stream's 30 s. Every request in that time gets 429: 273
and 291 in two runs. With no stream, the same drain lost 11 and 0.

**The promise.** Streams get no time "if a successor needs it and their instance has failed or the function has no ready one
left" (docs/streams.md).

**Cause,** by reading. `hurryStreams` (internal/plan/instances/streams.go) cuts streams short only for a successor in the same
pool. A draining node's pool wants no instance, so it returns at once. The successor is on another node and needs the right,
and `shed` (internal/node/drain.go) gives only unused ones.

**Fix.** Once the fleet has no ready instance, and all its rights wait for streams on a draining node, one instance's are cut.

**Test.** `TestStreamsAtADrainDoNotKeepAFunctionsOnlyRight`.
