# Several requests in one Go instance

**Problem.** An instance took one request at a time, so a buyer who waited for a host or a database held a whole process: 4.3 MB, fifty
times what a plain server needs. `onsale-16` with orders lost 37% at c10dbb62, with all 96 instances taken. The guest already ran
[Go's scheduler](scheduler.md), so only the hand-over was in the way.

**The limit.** A hand-over needs a write and a wake-up each way, as between nginx and a server.

## The wire

Three things had to stay. An answer reaches only its own request. The node knows exactly which requests never started. And a busy
instance can be [handed its next request](next-request.md), which the node can take back.

| Option | |
|---|---|
| A socket and a mailbox for each lane | Four descriptors for each of up to 1,024 lanes. Not built |
| One stream, on which the worker says that it has begun a request | A write and a wake-up more for each request, and nothing can be taken back. Not built |
| Rings in shared memory | They would save the two reads, which take 3 µs each in a profile, and none of the wake-ups. Not built |
| **Two pipes, and one shared word for each request** | Chosen |

The node writes a request's ticket in its word and sends it. Whoever clears that word has the request: the worker before the guest sees it,
or the node when it gives up. That one rule replaces the datagram mailbox, the argument about its order that had once been wrong, and
reading `ECONNRESET` as "not started". A request of any size can now be lined up. A pipe does not tell its reader of room to write, so the
epoll set that kept such wake-ups away went too.

The wire alone (086f2eec), for the 600 MB checkout with no wait, in one instance with one lane. Microseconds of CPU on 12 Xeon vCPUs, three runs in turn:

| | Node, 1,100 a second | Instance | Node, 16 connections | Instance |
|---|---|---|---|---|
| Before | 179, 191, 198 | 317, 325, 325 | 85, 81, 82 | 154, 146, 144 |
| Pipes | 169, 165, 174 | 316, 326, 326 | 62, 55, 62 | 143, 131, 146 |

**Wrong guess: that the hand-over was the largest part of a request.** Most of it is waking a core, which nginx pays too. [The guest's code](go-jumps.md) was.

## Neighbours

- A lane is a goroutine with buffers and a context of its own. A panic, a hang-up or an oversized answer ends only its request.
- A handler that runs past its timeout keeps its lane. If it outlasts the grace, the instance takes no more, and is asked to finish only
  when its other requests have ended.
- A trap, an exit or a loop that calls no function still costs every request that had begun. Those that had not are sent elsewhere.
- **The first version took one event at each turn of the guest's loop.** Beside a handler that computes, a turn comes every 5 to 10 ms, so a
  hundred trivial requests took 3.6, 3.7 and 3.9 s. It now takes all that are waiting: 67, 84 and 72 ms (`BenchmarkLanesBesideComputing`, a busy machine).

## Databases

The pool keeps its last connection for [whoever already holds one](sessions.md), and knew only instances. A fourth request's transaction
would have passed for a nested statement, and all four could then wait for a fifth connection. So a loan now names its borrower.

| The borrower is | |
|---|---|
| the goroutine | A statement in an `errgroup` beside its request's transaction would not count as nested |
| a value in the context | `db.Query` has none |
| **the lane, kept in the goroutine's profiler labels** | Chosen. They are the one thing that a goroutine inherits. One that sets its own counts with the background |

A loan also ended with a call and an empty answer, and took three goroutines and two timers in the node. It now ends with a notice, and an idle
session is lent at once. `postgres.Open` keeps 256 idle connections, since with two, eight lanes would describe their statements again and again.

## Results

A third of `onsale-16` (five nodes, 5,600 a second, a 100 MB heap) with `--standby on --extras orders --concurrency 8`, on 12 Xeon vCPUs. One run each:

| | Lost | p99, ms | Instances | CPU seconds: instances, nodes |
|---|---|---|---|---|
| Lanes alone | 0 | 20 | 16 | 41, 20 |
| With the straightened code and the cheaper loans | 0 | 12 | 13 | 23, 15 |

At full size on a 32-vCPU EPYC whose host was crowded, before the cheaper loans and before instances were sized by their CPU time. One run each:

| | Lanes alone | With the straightened code |
|---|---|---|
| `payments-16`: lost; instances' CPU seconds | 0; 112 | 0.001%; 71 |
| `onsale-16` with orders: lost; seconds that vCPUs waited for the host | 70%; 492. Invalid | 6.6%; 119. Invalid |

At 94448946, with all of these, on such a machine whose host was quiet. All three runs were valid:

| | Seed | Lost | p99, ms | Instances | CPU for an answer, µs: nodes, instances |
|---|---|---|---|---|---|
| `onsale-16` with orders, at a concurrency of 8 | 9207 | 0 | 69 | 25 | 434, 412 |
| | 9212 | 0 | 9 | 13 | |
| `payments-16` | 9208 | 0 | 125 | 49 | 510, 616 |
