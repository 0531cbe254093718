# J1500: when all nodes stop together, a server with `connection_limits` cannot connect in its grace, and loses its buffer

Found at 675cce2a by a model checking the promises from outside. Three nodes run one Node.js replica, whose manifest limits its
only host to 50 connections. It confirms 20 orders and keeps them. A second after SIGTERM it connects to send them, and tries until its
grace ends. Send SIGTERM to all three nodes, as a backup or a change of the join token requires. The two idle nodes exit within a second.
Each connection is then refused after 2 s, though none is open, and all 20 orders are lost: 3 of 3 runs. Every node exits with 0.
Without `connection_limits`, none is lost.

**Promise.** A stopping instance gets its `grace` to finish its work, also when no node is left in service. The manual says that a node
without etcd has only the permits that it holds, but here nothing has failed: the orderly stop itself takes etcd away.

**Cause,** by reading. A permit needs a write to etcd, and an unused one is returned after 500 ms. `shutDown`
(internal/node/shutdown.go) keeps a voter for other nodes' instances only if some function has `calls`. Even then `finishInstances` waits
only for callers, so the last function of a chain loses its buffer in the same way, as it did in one run. See
[the order of a stop](../decisions/order-of-a-stop.md).

**Fix.** Nodes that stop together also wait for the instances of every function with `connection_limits`, so etcd lasts until they have ended.

**Test.** `TestVoterThatStopsTogetherWithAServerStillGrantsItsConnections`.

**Cost.** An idle node of such a cluster stops no sooner than the others' instances. Nodes that are stopped one after another still take etcd from the last.
