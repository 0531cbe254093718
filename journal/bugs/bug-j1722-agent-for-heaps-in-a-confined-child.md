# J1722: a replica in HTTP/2 cannot run a script under Node.js's permission model

Found by a model testing the fixes from outside. It is a regression. A replica with `protocol: h2c` runs
`node --experimental-permission` for a request. The child exits, since it may not read `heaps.cjs`. At 675cce2a it runs.

**Promise.** Any program runs correctly as replicas.

**Cause.** Since 67cf6fac, `NODE_OPTIONS` requires `heaps.cjs` in every replica that runs Node.js. Only `echo.cjs` takes that out for
children, and a server that returns no request ids does not get that agent.

**Fix.** `heaps.cjs` takes itself out of `NODE_OPTIONS` once its process has accepted a connection, in any protocol.

**Test.** `TestReplicaWithAnotherHTTPServerRunsAChildThatMayReadNothing`, which fails without the fix.
