# J1501: a stopping instance's call does not wait for a start at the second link, so a scale-in loses its buffer

Found at 675cce2a by a model checking the promises from outside. Three nodes run three Node.js servers: `shop` calls `mid`, which
calls `store`. `shop` has `min: 0`, confirms 20 orders, and sends them once, at SIGTERM. `store` has `min: 0`, takes 2 s to start, and has no
instance. When `shop` is scaled in, its call gets 429 `overloaded` after 1 s, with 9 s of its grace left. All 20 orders are lost: 3 of 3
runs, with no fault. If `shop` calls `store` itself, the call waits 2.5 s and none is lost.

**Promise.** "An instance can call until its `grace` is over, and those calls wait for a callee that has to start" (docs/calls.md). This
is T5 with one more link.

**Cause,** by reading. `Call.inGrace` (internal/runtime/calls/caller.go) is known only to the stopping instance's own calls. Unlike
`Starting`, it is no part of `chain.Terms`, so the calls that are made for that call get only their callee's `deadline`.

**Fix.** `chain.Terms` carry `Finishing` from link to link. A call that any such request may have made waits for a start.

**Test.** `TestCallsThatAreMadeForAStoppingInstanceWaitForAStartToo`.

**Cost.** While such a request is open, other requests' calls that cannot be told from its own may wait too. A node of the former release does not pass the mark on.
