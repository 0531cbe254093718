# Streams from the pool to the program

**Problem.** A request was a whole `[]byte` in every layer. Of a ticket shop's six services, the waiting room got 501 and the gRPC inventory could not be deployed.
A 3 MB ticket was a 502. The floor is no further cost for a small request, and for an idle stream one socket and one parked goroutine.

## The exchange

A message is a head in the guest's format, with as much of the body as was at hand, and a `Body` only if more follows. Only this design was built.

| Option | |
|---|---|
| `http.Handler` in every layer | the commit point is hidden in a write, so retries and the pool's books would need callbacks. Each hop would build a header map |
| Return at the head, with an `io.Reader` | each reader holds a buffer while it waits |
| Return at the head, with a body that lends its pieces | chosen. The return is the commit point. A body keeps 2 KB, and 64 KB only while reads fill it |

## Whole or streamed

A whole answer can still become a 502, or be run again, and crosses a hop in one frame. So an answer that states at most 1 MB is waited for during 100 ms, and one that
states no length during 0.5 ms. The first bound was 64 KB on paper. It was raised before it ran: a 200 KB seat map would have held a worker for as long as a phone took to read it.
Chunked answers have the same trouble, so the pool reads the first 4 MB of them ahead, within 32 MB for the node.

The price is that httpbin's `/drip`, which states a small length and then trickles, has its first byte 101 ms late. Other streams have theirs 0.7 to 1.0 ms later than direct
(`BenchmarkFirstByte`, on a shared 32-core machine). The 502 and the second try were judged worth more.

Chunks are decoded by 150 lines of our own. Package http's reader cannot go on after a deadline, and waits for the rest of a chunk. A fuzzer compares the two.

## The guards of [kept connections](kept-connections.md)

The id is checked before the commit. An upload cannot be searched for a hidden request beforehand, so it gets its own connection and says `Connection: close`.
That made Jetty stop framing its answer, and the echo of a 30 MB upload was a 502. Java servers that return ids skip unread bodies, and are no longer told.
A client's bytes go to the server only after a 101 for the protocol that was offered. A body that the connection's end ends, a WebSocket too, is whole only if the server then answers `ready`.

## h2c

It is package http's transport, over the cell's sockets. Those lacked `TCP_NODELAY`, which did not matter while a request was one write. With 16 unary calls at once, grpc-js
answered 273 a second without it and 512 to 630 with it (one run and two, on 20 shared cores with a load of 50 to 140). On 12 quiet cores a call takes 1.8 to 2.1 ms, against 0.6 to 0.9 direct.

The health check's path as `ready` implies h2c, and UNIMPLEMENTED counts as ready, since the shop's inventory names that path and has no health service.

## Go functions

Each part is a call of a new service, and the call's reply is the back-pressure. So there is no new import or event, and a guest that knows nothing of it is untouched.

## Cost

Microseconds of a node's CPU for a small request, at 3,200 a second on 12 quiet cores, in turn. These compare whole nodes, the gateway's streams and other changes included; this part was not measured alone.

| | 52c1c829 | With streams |
|---|---|---|
| Node.js, first series, the older always first | 108, 100, 105, 108, 118 | 115, 107, 108, 114, 137 (+8%) |
| Node.js, second series, in the order ABBA | 117, 99, 96, 82, 81, 74, 71, 97 | 113, 97, 89, 82, 74, 73, 86, 93 (-1%) |
| Go, likewise | 68, 65, 67, 65, 65, 65, 63, 60 | 74, 65, 68, 68, 69, 66, 66, 57 (+3%) |

A profile between the series had 4% fewer samples in all, and 0.9% of them more in `runtime/process`. The difference is within the noise of this method.

Resident memory of all nodes together, for 10,000 streams that enter one node in HTTP/2, some over a hop:

| | KB each |
|---|---|
| Events from Node.js clones, one a second | 35, 38 |
| Idle gRPC streams, open both ways | 69, 70, 72 |

The second misses the aim of 50. Package http holds 16 KB for each request body of no stated length, and the four goroutines' stacks take 30.
