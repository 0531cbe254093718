# J451: a clone served while its client was reconnecting

**Seen.** A shop used ioredis with `enableOfflineQueue: false`, as rate limiters advise, and listened only once that was ready. Its new clones answered their first orders with 500: 14 in two scale-outs. Normal replicas gave none.

**Cause.** The client finds its connection dead, and pauses before it opens another. A clone that pauses is at rest, and neither `ready` nor the sample used Redis.

**Fix.** The deploy counts the connections that the parent opens again unasked each time that they are closed, other than HTTP's. A clone gets up to 2 s to open as many, before its hook.
The parent too now waits for all of a host's connections, and not for the first.

**Test.** `TestCloneServesOnlyOnceItsClientsHaveReconnected`.

**Cost.** Such a clone starts later by its client's pause. While that host is down it does not start, as was already so with a client that reconnects at once.
The snapshot's state has a new field. Older nodes ignore it, and older snapshots do not wait.

**Second reading.** Run with ioredis, with and without `lazyConnect`, and its Redis stopped: 12 of 12 clones started before this fix, and none after it, so a cache's outage stopped every scale-out.
A try that fails during the wait is now forgotten, unless a call failed as the overdue timers ran or the server follows messages there, and 12 of 12 start again within 2.1 s (`TestCloneStartsThoughAHostThatItsClientReconnectsToIsDown`).
By reading, a host that is silent or whose name is gone still fails the start, as does a later try that falls into the catching up.
