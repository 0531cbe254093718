# The order of a stop

**Problem.** A stopping node gave all its instances 21 s together, for requests, callers and grace alike, and knew nothing of other nodes
that were stopping. Models testing from outside lost every buffered order in three ways.

**Decision.** Each function ends in stages, and each stage has its own limit: its callers, its requests, and then its grace.
With no successor, a node stays in service for calls until no stopping node has a caller left. That keeps etcd and the planners too, which a
callee with no instance needs in order to start.

| Option for nodes that stop together | |
|---|---|
| Order the functions within a drain | A draining node starts nothing, so a callee with `min: 0` would still be lost. Not built |
| Agree on an order in etcd | It may be the first thing to go. Not built |
| **Give the drain up, and ask the other nodes for their instances** | Chosen. It uses the existing status call, and does nothing in a cluster with no `calls` |

A node that has not answered for 5 s counts as gone. The order follows the `calls` of main revisions and canaries. The simulator does not model it.

Functions with `connection_limits` are waited for as callers are, since they need etcd. A [drain](../bugs/bug-j1503-stop-beside-full-nodes-ends-a-callee-first.md) and a
[division of room](../bugs/bug-j1502-priority-ends-a-callee-first.md) keep the same order by rules in `internal/plan`, which the simulator shares.
