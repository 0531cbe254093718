# J1045: a draining node waits for a successor that needs the connection permits which it holds itself

Open. Found at a219218a by a model testing the operator's tools from outside.

**How it showed.** Four nodes, with default settings. A Node.js server opens a pool of 10 connections to a host, tries each again
every 0.2 s, and listens 2 s after all are open. Its manifest limits that host to 15 under `connection_limits`. One replica runs,
under ten requests a second. `forktree node drain` of its node fails after 60 s: "it waits for its instances' successors to be
ready". SIGTERM then takes the whole `--drain-timeout`, and buyers are refused until the successor is ready: 3 of about 910
requests in each of 2 runs, one of them with 502. With a limit of 20, the drain takes 4 s and loses nothing.

**Promise.** A draining node hands over its connection permits, and no request is lost if the other nodes have room. Only the
quota is named as an exception.

**Cause.** `run` in `internal/node/drain.go` waits, for up to the longest `warmup_timeout`, while `Relief` sees an instance
starting. `internal/control/connlimit` frees a permit only when its connection closes, and so only after that wait. Neither knows
of the other, and the error names neither the function nor the limit. The gap in service may be unavoidable under such a limit,
but the wait is not.

**What was tried** (e5c7d43e). The drain waited no longer if successors were late, and the fleet had no permit left for a host to
which this node had connections. But successors that fail for another cause look the same, and the drain then took the function
down (J1726, J1740). That is worse than a drain that waits, so it was undone. `node stop` ends such an instance.

**Test.** `TestDrainEndsAnInstanceWhosePermitsItsSuccessorNeeds`, an expected failure.
