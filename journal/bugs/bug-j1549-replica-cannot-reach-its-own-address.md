# J1549: a replica with `allow_hosts` or `calls` cannot connect to its own host name or address

Found at 675cce2a by a model testing the operator's tools from outside.

**How it showed.** A Node.js server listens on `0.0.0.0:8080`, and one page fetches `http://${os.hostname()}:8080/`. With a host
under `allow_hosts` the deploy passes, and that fetch fails with ECONNREFUSED. So it does with `calls`. With neither, or at
a219218a, it works. It showed in 3 runs of 3. One was a rolling upgrade, in which a published revision began to fail as its replicas
moved to new nodes. Its clones were not affected.

**Promise.** An instance can reach its private address, and a replica's host name leads there (`docs/servers.md`). Revisions keep
serving after an upgrade. Listening on 0.0.0.0 is the changelog's remedy for J1304, and does not help here.

**Cause.** The fix of S1 gives the host name an address in 10.128.0.0/9. `isSteered` and its program, in
`internal/runtime/process/egress/steer.go`, take every address outside 127.0.0.0/8 for a host's, and refuse one that has no route.

**Fix.** The program is given the hosts' addresses, and leaves every other alone.

**Test.** `TestServerThatMayCallHostsReachesItsOwnAddress`.
