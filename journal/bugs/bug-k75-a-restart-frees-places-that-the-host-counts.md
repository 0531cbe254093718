# K75: after a node's restart, a host has more connections than `connection_limits`

Open. This is the part of [J743](bug-j743-restart-forgets-held-connections.md) in which only the node restarts, found by a model testing the connectors.

**Cause.** The kernel closes a dead node's sockets, and the host has been sent their end. A host that is still running a statement
goes on counting the connection. Only the socket would show when it lets go.

**Why it is not fixed.** Looking for the ownerless sockets was tried, and gave no bound. What remains is a process that keeps copies
of the sockets, and outlives the node. But the shipped unit has `KillMode=mixed`, so systemd kills every process of a node that
has died, and so does a container's end. The keeper would be gone at just the restarts that it is for. Keeping the old permits
instead has no event to end on: a fixed time is too short for some statements, and refuses buyers after every restart.
systemd's own store of descriptors could hold the sockets under systemd alone, and was not tried.

**Test.** `TestRestartedNodeKeepsItsNewConnectionsWithinTheLimit` reports it as an expected failure.
