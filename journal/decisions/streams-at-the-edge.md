# Streams, from the client to the pool

**The problem.** The gateway read a whole request within 10 s, the mesh carried whole messages, and an answer was sent once it was whole. So event streams
and WebSocket got 501, a 3 MB ticket 502, and a steady upload of 15 s got 408. [What happens from the pool on](streams-and-lanes.md) has its own page.

**The roofline.** An idle stream needs a goroutine and a read buffer on each node, about 12 KB. A moving one needs what its reader takes in a round trip.
A first byte needs one wake-up for each process on its way, each way. A small request needs nothing new.

## Decisions

**Across a hop, a body is frames on the mesh, with its own window.** Nobody knows that an answer will stream until its head is there, so a second
connection would cost a round trip, and one for each stream 40 KB of TLS. Neither was built. A window begins at 256 KiB, doubles up to 4 MiB when it is read
within three round trips, and halves down to 64 KiB for a slow reader. Small and large pieces have a lane each, beside those of calls, and in both clients take turns.
A request's body starts with no credit. That costs an upload one round trip, and leaves it untouched if the node refuses, so that another can be tried.

**Streams have a room of their own.** 10,000 idle ones count for over three times the budget for clients, and in it they would have had checkouts refused.
The room looks at its streams ten times a second, and charges a stream for its buffers only if its reader is behind. Charging at each write would have counted
10,000 windows at every broadcast.

**What worked whole stays whole:** a request that states up to 1 MiB, and one of no length that ends within 250 ms. It holds no lane while it arrives, can be
repeated, and suits servers that read no chunks. For an h2c server the wait is 1 ms, in which a unary call is nearly always whole.

**A body that only a close ends has `SO_LINGER` at 0 while it is open.** Otherwise the kernel would end it cleanly for a node that is killed.

**gRPC's UNAVAILABLE means that the function has not run,** since retry policies go by it. The usual mapping would give it for a 502 too.

## Figures

`go test ./test/web -run - -bench . -benchtime 1x`: three nodes as processes, and a Go server. One run of each.

How much later the first byte comes than from the server itself, in ms, as the median of 41, on a quiet 32-core VM. The client speaks HTTP/1.1, or HTTP/2:

| | Local | Across a hop |
|---|---|---|
| a whole answer | 0.6, 0.5 | 0.8, 0.8 |
| events | 0.4, 0.5 | 0.6, 0.7 |
| events from an h2c server | 0.5, 0.6 | 0.8, 0.8 |
| a download of 3 MB | 0.4, 0.5 | 0.9, 1.2 |
| chunks of plain text, which get 1 ms to end | 1.6, 1.7 | 1.7, 1.9 |
| two bytes of stated length, 20 ms apart | **21** | **21** |

The last row misses the goal of 2 ms on purpose. The runtime waits up to 100 ms for a small answer of stated length, so that its failure is still a 502.

1 GB across a hop, to a client that pauses for 2 s and then reads 100 MB a second, on a busy VM: the entry node did not grow, and the serving node grew by
1.5 MB, or 7.7 with an HTTP/2 client. These are resident sizes, so memory that a node had in hand hides some use, here and below.

10,000 idle event streams from one address, which also buys 200 times a second with a deadline of 250 ms:

| | Entry node, KB each | Serving node | Checkouts lost | Test bed |
|---|---|---|---|---|
| HTTP/1.1, across a hop | 20 | 14 | 0 of 1,755 | quiet VM |
| HTTP/2, local | | 36 | 0 of 1,302 | quiet VM |
| HTTP/1.1, local, to an h2c server | | 40 | 0 of 1,186 | twelve reserved cores |
| HTTP/1.1 in TLS, across a hop | 49 | 17 | 0 of 2,474 | twelve reserved cores |
| HTTP/2 in TLS, a connection for each stream | **90** | 10 | 0 of 3,715 | twelve reserved cores |

The last row, which is how browsers come, misses the goal of 50 KB. The default room took 6,958 such streams and refused the rest. Each cost 105 KB
until the connection gave back the buffers of HTTP/1, by a run on the busy VM. There, at load averages of 80 to 180, the first row had 32 of 5,915 checkouts late or
refused, and the fourth 53 of 7,856.

A request that does nothing (`test/cost`), at 1,100 a second, in µs of the nodes' time. Four builds ran side by side on three reserved cores each, and changed places:

| | | Mean |
|---|---|---|
| 52c1c829 | 168, 170, 162, 164 | 166.0 |
| just before streams at the edge (dabf826d) | 165, 165, 166, 166 | 165.6 |
| just after (3d7261a5) | 170, 170, 169, 169 | 169.7 |
| with all else up to 59b5a469 | 175, 167, 165, 170 | 169.0 |

So they cost 2.5% by themselves. Runs in turn on the quiet VM drifted too much to tell: 171, 169 and 206 for 52c1c829 against 167, 193 and 194, and
back to back 100, 112 and 116 against 108, 122 and 117. A call on the mesh took 15.9, 16.3 and 16.3 µs there before, and 17.3, 19.4 and 17.1 after.

`onsale-16` at a third of its traffic, on six nodes and twelve reserved cores, three times in turn: neither 52c1c829 nor b9a891dd lost a checkout.
The nodes took 18.2, 17.9 and 18.0 s before, and 17.0, 18.0 and 17.6 after. The 99th percentile was 12.7, 9.8 and 12.3 ms, and then 14.0, 10.1 and 16.8.

Three nodes of c10dbb62 were replaced one by one, up to two. An upload of 900 KB with an answer in two parts passed from old to new, and from new to old.

## Wrong guesses

- That HAProxy passes an abort on. [It does not](../bugs/bug-haproxy-ends-cut-streams-cleanly.md).
- That a request in HTTP/2 could count as a descriptor, to be safe. The gateway then stopped accepting at about 8,000 local streams.
- That net/http is done with a connection's reader when it closes the connection. The race detector showed a read after the reader had gone back to its pool.
- That small pieces need no turns. The end of a buyer's answer is one, and would have waited behind every stream of a bot's.
- That net/http's `Content-Length: 0` on an answer with only a trailer is harmless. Behind HAProxy in `mode http`, gRPC's errors lost their status.
- That an answer may precede the end of an upload in HTTP/2. It may, but net/http then resets the stream, and curl 7.88 dropped the answer. The handler now lingers for 500 ms.
- That buyers who were lost beside a bot's stalled requests in HTTP/2 (162 of 1,000, in one run of six on the busy VM) had met a full budget. A hog's requests now stop at
  seven eighths of it, but on two starved cores one run of two still failed, against both before, and the refusals that were logged came from the pool. Half of the bot's requests also ran
  the function, 1,000 times a second. The test's now stall at `/healthz` instead, and it passed six times of six. What the earlier stop gains by itself is not known.
- That a peer never uses a call's number twice. The fuzzer's seeds did, and left a reader waiting for ever.

## What is left

- WebSocket inside HTTP/2 (RFC 8441) is not offered, so a browser opens a second connection. Answers of status 1xx, other than 101, are not passed on.
- A node that is silent for 2 s loses its link, and with it every stream across it.
- A client that half-closes has left, so it gets no answer that streams.
