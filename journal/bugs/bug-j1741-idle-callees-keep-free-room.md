# J1741: one stream on a replaced instance keeps free room for idle callees, so another function's `scale` fails

Found by a model testing the fixes from outside. It is a regression. Three nodes have `--room 3`. `shop` has `stream_grace: 5m`, and
lists three callees, which have `min: 0` and no instance. Deploy it again while one event stream is open. Two places are then in use,
and seven are free. `forktree scale sale 7` fails after 25 s with 4, and says only that "the instances were not ready in time". Three
places stay empty: 4 of 4 runs at 87c6fd03 and 8c0938d9, with no fault. Without `calls`, or at 675cce2a, it succeeds.

If `sale` has a higher priority, a `scale` to only 5 cuts the stream at once, though two more places are free. That was one run, and at
675cce2a the stream went on.

**Promise.** An equal's scale request gets free room (docs/planner.md). Streams lose their grace to a higher priority only if it "needs the
room" (docs/streams.md).

**Cause,** by reading. Since the fix of [J1502](bug-j1502-priority-ends-a-callee-first.md), `divideSparingCallees`
(internal/plan/site/calls.go) gives each function downstream a place, with the rank of a minimum, while a caller `ends`. A retired instance
counts as ending for all of its `stream_grace`, which may be an hour, though its SIGTERM comes only after that.

**Fix.** Nodes report the retired instances that wait for streams, and those count as ending only if they are outranked, and so lose that grace.
If the room is gone when such a caller does stop, its callee borrows a place, as in [J1573](bug-j1573-no-room-for-a-last-call.md).

**Test.** `TestStreamOnAReplacedCallerKeepsNoRoomForAnIdleCallee`.

**Cost.** Busy functions may fill the room while the streams last, so J1573's remainder applies to these callers too.
