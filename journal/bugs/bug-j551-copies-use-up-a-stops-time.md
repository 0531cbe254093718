# J551: moving stored copies used up the time for a stop's last requests

**How it showed.** A node that was told to stop could not move its copies within `--drain-timeout`. Buyers that no balancer had steered away got 502 `node_lost` for requests of 5 s, though that timeout was 20 s.

**Cause.** The gateway stayed open until the copies had moved or the timeout had passed. Its last requests then had only the 3 s that follow.

**Fix.** The copies move while the node closes its gateway and finishes its requests. It waits for them last, within the same timeout.

**Test.** `TestStoredCopiesThatMoveSlowlyCostAStopNoRequest`, in which four requests failed before.

**Cost.** The gateway's port is closed for the rest of a slow move. It was failing `/readyz` by then anyway.

**Second reading.** Run: both holders of 48 revisions got SIGTERM together, and then, in another cluster, the only holder of 16. All copies had moved when they exited, within 9 s.
