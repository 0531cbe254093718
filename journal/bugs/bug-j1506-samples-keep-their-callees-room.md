# J1506: starts whose sample waits for a callee keep the room that it needs, so a scale-out gets no instance for one `timeout` or more

**Found by** a model checking the promises from outside, at 675cce2a.

**How it showed.** The sample of `shop` calls `store`, and neither had an instance. After `forktree scale shop 12` with room for 12,
the first instance took 11 to 13 s. With `timeout: 30s` the command failed with 0 of 12.

**Cause.** The planners gave `store` a place, and a start of `shop` was given up. But that only cancelled its context, for which a
server's sample does not end. So it waited for the callee that waited for its place.

**Fix.** A start that is given up during its sample is ended at once. If it can reach a host or a function, it gets its `grace`.

**Test.** `TestStartMakesWayThoughItsSampleWaits`.

**Cost.** A server that waits for its open requests after SIGTERM keeps the place for its `grace`.
