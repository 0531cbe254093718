# J1503: a node that stops beside full nodes ends a callee beside its caller, so the caller's buffer is lost

Found at 675cce2a by a model checking the promises from outside. Three nodes have `--room 2`. The Node.js servers `shop` and `store`
run on n0, and a third function's `min: 4` fills the other two. `shop` confirms 20 orders, and sends them to `store` at SIGTERM. Send
SIGTERM to n0. `store` ends at once with no successor, and the call of `shop` waits until `shop` is killed. All 20 orders are lost: 2 of 2
runs. So they were in one run with `forktree node drain n0`, which printed "Drained n0" and exited with 0. With `min: 2`, none is lost.

**Promise.** "An instance can call until its `grace` is over" (docs/calls.md). A stop with no room elsewhere may cost new requests, but
these orders were confirmed, and n0 had both the callee and the time. This is T15 with other nodes in service.

**Cause,** by reading. `leaveOrStay` (internal/node/calls.go) orders the functions only if no other node is in service, whether or not
one can run the callee. Otherwise `Relief.Check` gives up 500 ms after the last start, and the phase `Empty` dismisses all pools at once.
With free room, SIGTERM lost all 20 too when the successors of `store` failed to start, in 2 of 2 runs, and none when they could.
The same should follow if the callee's only right cannot move for want of etcd.

**Fix.** A function that runs nowhere else lags behind its node's drain, while an upstream function has an instance there or on another draining node of the site.
If it has no instance and no node has room, the draining node offers it room again.

**Test.** `TestCalleeWithNoRoomElsewhereOutlastsItsCallerInADrain`.

**Cost.** Such a drain takes a grace for each link.
