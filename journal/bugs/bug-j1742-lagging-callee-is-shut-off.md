# J1742: a node that stops with an open stream keeps a callee that other nodes cannot reach, and its caller's buffer is lost

Found by a model testing the fixes from outside. It is a regression. Three nodes run three Node.js servers: `shop` calls `mid`,
which calls `store`, whose quota is 1. The node of `store` also runs `shop`, with open event streams. `shop` confirms 20 orders there, and
at SIGTERM sends them one by one. Send SIGTERM to that node alone, with the default `stream_grace` and `--drain-timeout`. The first call
waits until `shop` is killed, and the other 19 orders are lost: 4 of 4 runs at 87c6fd03 and 8c0938d9. The other nodes have ample room.
With no stream, or at 675cce2a, none is lost.

**Promise.** "An instance can call until its `grace` is over" (docs/calls.md), and after `--drain-timeout` "instances get their `grace`
even then" (docs/operations.md).

**Cause,** by reading. Since 7bdee5db, `syncLags` (internal/plan/node/callees.go) keeps `store` on the draining node until `shop` has
ended, while `mid` moves away. The streams use up `--drain-timeout`. `shutDown` (internal/node/shutdown.go) then calls `mesh.Drain`, which
turns other nodes' calls away, before `finishInstances`. So `mid` cannot reach `store`, which holds the only right and waits for `shop`.
Before, `store` moved as the drain began.

**Fix.** A stopping node that still runs a caller takes other nodes' calls until its instances have ended.

**Test.** `TestLastCallComesBackToAStoppingNodeByWayOfAnother`. Its first form passed without the fix,
since a surplus successor made the same call. It now also reads the report of cut-off work, which the unfixed node gave.
