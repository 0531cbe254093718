# J1043: a drain ends a function's last working replica though no successor could start, and reports success

Found at a219218a by a model testing the operator's tools from outside.

**How it showed.** Four nodes, with default settings. A server with the default `min` and `quota` loads its prices once, from a
host under `allow_hosts`, and exits if it cannot:

    const s = require('net').connect(5000, '10.9.9.9').once('data', price => {
      s.end(); require('http').createServer((_, out) => out.end(price)).listen(8080) })

Close that host's port. The one replica goes on answering every request. Run `forktree node drain` on its node. It prints
"Drained" and exits with 0, after 4 s in the first run. Every request then gets 429, for the 10 s that were watched. 2 runs of 2.
With the host up, none of 101 requests is lost. Nothing can start until the host is back, so by reading `node resume` does not
undo it.

**Promise.** A draining node keeps its instances until their successors are ready, if the quota allows. No request is lost if the
other nodes have room.

**Cause.** `Relief.Check` in `internal/plan` counts the node as relieved once no instance has been starting for 0.5 s. That is
meant for a full quota, but the pause after a failed start looks the same. `Drain` in `internal/node/drain.go` never asks whether
the function runs elsewhere. SIGTERM takes the same path.

**Fix.** A drain ends no instance while it is needed, other nodes have rights, and their starts fail or hang. The command then fails,
and names the function. SIGTERM does not wait for that, since its instances end in any case.

**Test.** `TestDrainKeepsAnInstanceWhoseSuccessorsFailToStart`.
