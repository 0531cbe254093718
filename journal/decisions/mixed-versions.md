# Nodes of 0.1 beside newer ones

A node of 0.1 hangs up on a kind of frame that it does not know, and hang-ups added two kinds. Four local nodes of 0.1 in two sites
were upgraded one at a time, with buyers at each gateway and a third client there that hung up after 2 ms.

| The one new node, forwarding to an old one for 4 s | Answered | Lost |
|---|---|---|
| Cancellation as a new kind | 14 | 122 |
| **as a byte in a sign of life, which 0.1 ignores** | 262 | 0 |

Saying in the first ping which kinds a node knows was considered. It needs state, and a call can be made before that ping arrives.

With a new node as lead planner, old nodes obeyed its orders, and read the catalog after its deploys, rollbacks, secrets and scale requests.
The two new gateways lost none of 4,592 checkouts in 35 s, and the two old ones none of 3,328 in 25 s. Three things do not mix, and [the guide](../../docs/operations.md#upgrades) says so:

- The new SDK imports functions that 0.1 lacks. Old nodes fetched such a revision and kept serving the one before; a deploy reported success, and a rollback to it did not.
- An old node orders a scale request by its time of creation, which is above the order that a new node gave it. The request seems to replace itself.
- The new commands speak only TLS, and 0.1 has none on loopback.

Not tried: the process runtime, cut links, and an external etcd.

**Since then.** Nodes that are too old [are kept out](versions.md).
