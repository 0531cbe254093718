# A limit on connections that holds across the fleet

**Problem.** Each clone opens its own pool. 3,000 of them can ask a database for more connections in two seconds than it allows in all, and lock out whatever else uses it.

Only the last was built.

| Option | Why not |
|---|---|
| The limit divided by the quota, for each instance | It needs no messages. But 500 among 3,000 is none each, and four instances at rest could not use the other 496. |
| A share for each node | The same, at 800 nodes. |
| Pooling in the node, as for [WebAssembly](pools.md) | The node would have to end the driver's TLS and SCRAM, and know each database's protocol. |
| A count for each node in etcd, changed if the sum is unchanged | One node wins each round trip, when hundreds ask at once. |
| Permits that expire | A frozen node keeps its connections, so the limit would fail just when things go wrong. A node that lost etcd would have to cut working connections. |
| **A key for each permit, taken at random** | Chosen. Nodes collide only over the last few. |

3,000 clients on six nodes, holding 100 permits for up to 50 ms each, were all served within 4.4 s of the cluster's start, under the race detector. Nothing larger has been run. While none
is free, each waiting node asks etcd for a count five times a second, and for the whole list every 2 s.

A transaction that has timed out may still take effect, and return a permit that the node has counted again since. So each depends on a key that the next one changes.

Idle connections are not taken from one clone for another. Node.js's `pg` ends the process if an idle connection closes and nobody listens for that.

## DNS

Hosts still get addresses on loopback, and not their real ones. A parent's cached answer is then right in every site, and the relay knows the name that was meant. Names that a wildcard
allows are numbered as they are first asked for, and the parent's list travels in the snapshot. Hashing a name to an address would need no list, but the node could not tell the name from a cached address.
