# J1307: replicas that learn their own address from a socket all get the host's

Found by a model trying to break the fixes.

**How it showed.** A Python server has `allow_hosts: ['10.9.0.1:5432']`. It connects a UDP socket there and reads `getsockname()`, a usual way to find one's own
address. Both replicas got 10.9.0.1, as at a219218a. By their host names they get different addresses. So a generator of ids that takes its machine's number this
way still has the fault of S1. Only the addresses were compared.

**The promise.** Any program runs correctly as replicas, and each instance has a private address.

**Cause,** by reading. `addRoute` (internal/runtime/process/jail/peer.go) adds a local route with no preferred source, so the kernel takes the destination for the source.

**Fix.** Once an instance has its address, the routes to its hosts get that as their preferred source. Hosts that are allowed by name had the same fault, with
127.0.0.1, and get routes too. A warm-up has no address of its own, and is as it was.

**Test.** `TestSocketToAHostShowsTheInstancesOwnAddress`.
