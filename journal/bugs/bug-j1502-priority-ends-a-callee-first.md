# J1502: a higher priority ends a callee beside its caller, so the caller's buffer is lost

Open. Found at 675cce2a by a model checking the promises from outside. Three nodes have `--room 2`. The Node.js servers `shop` and `store`
both run, with `min: 0`. `shop` confirms 20 orders, and sends them to `store` at SIGTERM. Run `forktree scale big 6` for a function of
priority 10. `store` ends at once and `big` takes its room. The call of `shop` waits until `shop` is killed 10 s later, and all 20 orders
are lost: 3 of 3 runs, with no fault. `big` waits those 10 s for its last instance too. If `shop` sends to a host instead, none is lost.

**Promise.** An instance that makes way "gets its `grace`" (docs/promises.md). It "can call until its `grace` is over, and those calls
wait for a callee that has to start" (docs/calls.md).

**Cause,** by reading. `plan/allot` takes the room of both in one division, and each pool retires its instances as soon as it hears. Only
a stopping node ends callers before their callees. The waiting call is demand of the lower priority, so it gets no room back.
