# D2: a clean stop kept the places under `connection_limits`

**How it showed.** After two nodes had stopped, no connection was open and none could be opened. A draining node refused connections with every place free.

**Cause.** The limiter ran under the context that the signal ends, so from then on it neither took nor returned permits.

**Fix.** It lives until the runtime has closed. `Limiter.Close` then waits up to 5 s for the permits to be returned.

**Tests.** `TestStoppedNodeReturnsItsPartOfAConnectionLimit`, `TestClosingReturnsThePermits`.

**Cost.** A node that holds permits stops about half a second later, or 5 s without etcd. They then stay taken until it restarts or is removed.

**Second reading.** Read the change, and ran the limiter's tests under the race detector. Nothing was found.
