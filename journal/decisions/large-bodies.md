# Large bodies: a full connection failed every call on it

Two nodes share one connection for forwarded requests, their replies, planning notes and pings. It had one queue.
Reading showed that a reply which found over 8 MB in it closed the connection. Tests on real sockets
(`internal/mesh/crowded_test.go`) confirmed that, and found two more ways to the same end: a call that timed out before it
was written, and an upload of over two seconds, which held back the ping that would have shown the peer to be alive.

**Now** there are three queues, which take turns of 64 KiB: notes and pings, short calls and replies, and long ones, which
go in pieces. A call that finds 8 MB in its queue is turned away as certainly not run. A reply is never turned away; a node
with too many waiting (8 MB of short ones, 73 MB of long) turns the peer's further calls away instead.

One machine's loopback, held to 100 Mbit/s by `tbf` with a queue of 20 ms. For 8 s, a call of 1 KiB every 5 ms, and five
replies of 4 MiB every 2 s. Three runs of each:

| | Large calls failed, of 20 | Small calls failed, of 1,600 | Their median, ms | 99th percentile, ms |
|---|---|---|---|---|
| one queue | 20, 20, 20 | 21, 20, 19 | 0.05 to 0.06, as no large reply was ever carried | 0.2 to 0.3 |
| three queues | 0 | 0 | 116, 110, 114 | 151, 142, 148 |
| **and at most 128 KiB unsent in the kernel** | 0 | 0 | 30, 29, 30 | 52, 53, 56 |

`go test ./internal/mesh -bench .`, on four cores of a busy machine, old and new in turn twelve times. Median and range, µs a call:

| | One queue | Three |
|---|---|---|
| 1 KiB, one caller | 26.0 (22.4 to 28.4) | 24.8 (20.0 to 47.8) |
| 1 KiB, 64 callers | 4.34 (3.97 to 5.44) | 4.43 (4.08 to 6.99) |
| 1 MiB, one caller | 2,302 (1,737 to 2,772) | 1,209 (1,143 to 1,614) |

A first version took the lock once more for each call, and was 7% slower with 64 callers.

Not tried: letting a call wait for room, which spends a deadline that another node could meet; and a second connection for
long frames, which needs its own dialling and its own watchdog.

## What is left

- Long frames go one after another, so a body of 100 KB waits behind one of 60 MB.
- A reply is still sent when its caller has given up.
- The connection is still closed if a short call's own write, of 200 KB or so, takes the call's whole timeout.
- The simulator has one queue, with no bound. That is the same thing only while bodies are short.
