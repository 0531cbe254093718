# One HTTP/2: our own server on the framer of x/net

**The problem.** The gateway gave each HTTP/2 connection to a `net/http` server of its own, and stood between the two. It decoded and
encoded each header once more, because `net/http` resets a path with a bare `%` and drops trailers that were not announced. It scanned
both directions for windows, ends and pings, because `net/http` does not tell who holds up a write. It joined writes with a timer.
That was 1,070 lines, a request cost over four times one in HTTP/1.1, and an idle connection had three goroutines and counted as 88 KiB.
The runtime's client for `h2c` servers was already written on the framer and the HPACK of `golang.org/x/net/http2`.

**Now** the server is too, and `sys/h2frames` has what both share. The library parses and checks frames and fields, and bounds a
header's size. Ours are the streams, flow control and the order of writes.

- The connection's goroutine only reads. It borrows a framer and a buffer until it is between frames.
- A crew of goroutines with grown stacks runs handshakes, requests and writes. So the one stack that a connection keeps stays small.
- Frames gather in an outbox, which one worker at a time writes. A small answer's head, body and end are one write. Streams take turns in
  order. A stream never writes to the socket itself, so its deadline ends only that stream.
- Answers use no dynamic table, as with nginx. An idle connection then needs no encoder. A large header that repeats is sent each time.
- While cancelled requests hold all 250 places, the reader waits, for 100 ms at most. So there is no queue of requests that have not started.
- Every end that the node chooses has a GOAWAY with the last stream that it took.

| Attack | Bound |
|---|---|
| Rapid resets, also those that the client provokes | 1,000 more resets than answers, and then a GOAWAY that loses no request |
| Pings or settings from a client that does not read | 1,000 frames in the outbox |
| A header with no end | 128 KiB, charged from its first frame |
| No window, or no reading | each request's own account, as before |

## Numbers

`BenchmarkAgainstNetHTTP` with one processor, old and new in turn, in µs of CPU for a request. The machine was shared.

| | Wrapped `net/http` | On the framer | HTTP/1.1, beside the new |
|---|---|---|---|
| 1,000 a second | 156, 144, 157 | 81, 73, 68 | 52, 54, 58 |
| Saturated, 8 connections | 50, 47, 51 | 23, 20, 17 | 10, 11, 12 |

15,000 connections in TLS, each after one request with a browser's fields, made a node grow by 23.5 KB each, garbage included. After
15 s of rest that was 14.9 KB. One counts as 28 KiB.

With TLS and h2load, one processor, in ms of CPU, two runs each:

| | Wrapped `net/http` | On the framer | HTTP/1.1 |
|---|---|---|---|
| 800 answers of 1 MiB, on 4 connections | 1,000, 1,101 | 678, 830 | 567, 590 |
| The same, 20 at once on one | 993, 1,122 | 765, 740 | |
| 800 uploads of 1 MiB | 695, 744 | 576, 667 | 427, 571 |
| 80,000 small requests, 16 at once on each of 8 | 3,304, 2,755 | 842, 1,008 | |

A small request takes one write, three reads and 31 allocations, 12 of them the framer's. In HTTP/1.1 it takes the same calls and 2 allocations.
The profile is flat beyond the kernel's 38%: nothing of ours has over 4%.

h2spec passes 140 of its 145 cases, where the wrapper passed 141. Both answer three with a 400 that it wants reset or closed. The new server also
ignores data on a closed stream, which RFC 9113 has since allowed.

## What failed

- The first version dropped a request's buffered body when its stream was reset. `net/http` keeps one that has arrived whole, and a server that answers first
  needs that. No test had noticed; a review did.
- To write from the request's own goroutine would save a hand-over. It was not built: a write into TLS cannot be given up, so one stream's deadline would end them all.
- The server is longer than the wrapper was, by about 650 lines.

## What is left

- A client that reads its answers can send pings, priorities or empty frames without end, as it could before.
- Up to 256 KiB of an upload may wait for each request before its reader starts.
