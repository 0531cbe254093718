# J1502: a higher priority ends a callee beside its caller, so the caller's buffer is lost

Found at 675cce2a by a model checking the promises from outside. Three nodes have `--room 2`. The Node.js servers `shop` and `store`
both run, with `min: 0`. `shop` confirms 20 orders, and sends them to `store` at SIGTERM. Run `forktree scale big 6` for a function of
priority 10. `store` ends at once and `big` takes its room. The call of `shop` waits until `shop` is killed 10 s later, and all 20 orders
are lost: 3 of 3 runs, with no fault. `big` waits those 10 s for its last instance too. If `shop` sends to a host instead, none is lost.

**Promise.** An instance that makes way "gets its `grace`" (docs/promises.md). It "can call until its `grace` is over, and those calls
wait for a callee that has to start" (docs/calls.md).

**Cause,** by reading. `plan/allot` takes the room of both in one division, and each pool retires its instances as soon as it hears. Only
a stopping node ends callers before their callees. The waiting call is demand of the lower priority, so it gets no room back.

**Fix.** If a division of a site's room ends a caller's instance, or one is ending already, the room is divided again with one instance's room kept for each function downstream.
That holds for a callee with no instance too, unless it runs in another site. That alone failed the test: a scale request whose image had reached only the callee's node took that room first,
and the caller's a moment later. So the room is also kept while a hold or a minimum that could take the caller's is still short.

**Test.** The row `priority` of `TestConfirmedOrdersArriveOnceHoweverTheirInstanceStops`, and `TestCalleeOfAnEndingCallerKeepsOneInstancesRoom`.

**Cost.** The higher priority gets its last room only after the caller's grace and then the callee's. In a full site, the kept room may end an instance of no higher priority for a call
that never comes. A callee with no instance still gets none where holds, minimums and its own callers have all the room.
