# Calls between functions

**Problem.** A checkout could reach its fraud check only through the public balancer. So that check was open to buyers, knew nothing of the
checkout's time or priority, and refused half-done orders as readily as new ones. [Fan-out](fan-out.md) covers how callees scale and where calls go.

## The way in

| Option | |
|---|---|
| Relay to the node's own gateway port, as to any host | Two more sockets and two more copies for each message, and the caller would have to prove who it is. This is "public gateway" below |
| A handler of its own, beside the gateway | A second parser, budget and set of errors, and streams written twice. Not built |
| **Give the gateway the server's own socket** | Chosen. The route that a connection came by names both caller and callee, so there is no mark to forge |

A Go function has no sockets, so its node's client gets a socket pair. A direct call would save up to the 100 µs between its line and the floor below. It was not built.
gRPC, event streams and WebSockets between functions needed only one change when the gateway gained them: a request that streams stops its clock.

The floor is what a client's request costs a node, since a call is one more request. `BenchmarkCall`, two nodes on one shared machine, medians of three runs with their ranges.
The first row is a whole request, and the others are what one call adds.

| | Nodes' CPU with 32 clients, µs: Go | Node.js | Time with one client, ms: Go | Node.js |
|---|---|---|---|---|
| A request with no call | 71 (68-74) | 107 (101-110) | 0.86 (0.81-0.92) | 0.97 (0.79-1.10) |
| A call on the same node | 175 (161-187) | 137 (126-194) | 1.19 (1.17-1.24) | 1.00 (0.86-1.08) |
| To another node | 264 (258-300) | 304 (289-308) | 0.90 (0.76-0.91) | 1.63 (1.49-1.84) |
| By the public gateway, same node | 168 (161-173) | 175 (169-200) | 0.93 (0.65-0.98) | 0.75 (0.75-0.77) |

The times are mostly wake-ups of idle cores, and differ by less than their noise: Go's call to another node came out quicker than its local one.
In the last row the program also drops the answer unparsed. So a call takes about as long as a request, and only its CPU is shown to beat the relay's, for servers.

## Whose call is it?

Most programs pass no header on, and pool their connections. The node does know which requests an instance has open. One is the answer.
Among several, a request id or a trace id decides, and the Go SDK adds the id from the context. Otherwise the call gets the most lenient terms of any, and no trace.

We considered guessing that it is the request with no call open. That would end a cycle at the depth limit with no header. But twenty calls at once from a function to
itself would then be taken for a chain of twenty, and refused. A cycle that ends later, with 429, is better than a wrong error.

For the same reason the node never adds `Forktree-Sample` to a call. A timer's real order, made while a sample is open, would be dropped as a dry run.

The time that a call inherits is the caller's `timeout`, not its `deadline`. The deadline bounds a wait for an instance, and a handler may rightly call long after it.
A call is hung up on only if its request really timed out, so one that the handler left to finish goes on.

## Found on the way

- A start's calls wait up to 30 s. With the callee's own deadline, one 429 would fail a deploy, or a clone in the middle of the spike.
- The gateway answered a call's `/healthz` itself, so a caller that checked its callee always heard "ok".
- A node with no successor stopped all its pools at once, which left a caller's last work no callee.
- A server that relayed streams hung at its 257th, on the bound of connections to one host. That bound now grows with the open requests, and the log says when it is met.
- Calls count against their buyer's share. As one client, all calls would be the heaviest, and the first to be refused. This was reasoned, and not run with bots.
