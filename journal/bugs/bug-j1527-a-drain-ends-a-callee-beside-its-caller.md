# J1527: a drain ends a callee at its quota beside its caller, so the caller's confirmed orders are lost

Found by a model testing calls from outside. It is a variant of T15. A callee with `quota: 1` takes 9 s of its grace to end,
and 2 s to start. A caller on the same node sends it its orders on SIGTERM. `node drain` succeeds, and 20 of 20 orders are lost. So
they are if that node gets SIGTERM. With a quota of 9 all arrive.

**Promise.** A drain loses no request, and an instance can call until its `grace` is over.

**Cause.** Callers end first only when no other node is in service. An ordinary drain stops all instances at once. The callee's
successor needs the right that it holds until it has ended, and the caller's grace runs out while its call waits for that.

**Fix.** That of [J1503](bug-j1503-stop-beside-full-nodes-ends-a-callee-first.md): a callee that runs nowhere else outlasts its callers.

**Test.** `TestCalleeWithNoRoomElsewhereOutlastsItsCallerInADrain`.

**Cost.** The drain takes the two graces in turn.
