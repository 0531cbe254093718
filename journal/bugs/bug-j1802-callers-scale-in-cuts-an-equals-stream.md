# J1802: in a full cluster, a caller's scale-in cuts an unrelated function's stream at once

Found by a model testing the core from outside. It is a regression. Three nodes have `--room 2`, and all priorities are equal. `shop` is
held at one instance, and lists `mail` under `calls`. `mail` has `min: 0` and no instance, and its rights are on another node than `shop`.
`feed` has `stream_grace: 5m`, and a stream on each of its five instances. Run `forktree scale shop 0`. One of the streams is cut
within 0.2 s, though `mail` is never called: 3 of 3 runs at 191e63c5, with no fault. Without `calls`, or at a219218a, none is cut. Nor was one
in a run where the rights of `mail` were on the node of `shop`. In the one run whose events were read, `feed` also began and lost a start about
every 130 ms until `shop` had ended.

**Promise.** Streams lose their grace only if a higher priority, a `min`, a window or a successor needs the room (docs/streams.md).

**Cause,** by reading. `meet` (internal/plan/allot/allot.go) gives an `Awaited` callee its place with the kind `Minimum`, and `take` marks
every victim of that kind `Outranked`. `yieldStreams` then cuts at once. [J1741](bug-j1741-idle-callees-keep-free-room.md) comes from the same claim, but needs a stream on
the caller itself.

**Fix.** A place that is kept for a call which may never come outranks nobody, so streams keep their grace. Once a call does wait for that place,
they lose it, since the caller's work would be lost otherwise.

**Test.** `TestOnlyACallThatHasComeOutranksStreams`.
