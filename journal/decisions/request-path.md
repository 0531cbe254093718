# The request path: most of the cost was waking threads

The goals: at most 150 µs of CPU for the platform's part of a request, under 0.5 ms added at the median, 0.4 ms for the
checkout itself, and an idle node under 1% of a core and 100 MB.

```
go test ./test/cost -bench . -benchtime 1x
```

Every figure is from one 32-core VM, shared with other work, at load averages from 35 to 200. Repeats differ by about a
fifth, so only runs made side by side are compared.

## Where it stands

Two runs. One node is sent all the requests; the CPU is that of both nodes and all their instances, planning included.
The latency is all that the client sees.

| Function | Requests/s | Node, µs | Instance, µs | Median, µs |
|---|---|---|---|---|
| does nothing | 1,100 | 142, 151 | 75, 85 | 257, 263 |
| does nothing | 29,173, 28,131 (8 connections, back to back) | 87, 79 | 41, 41 | 244, 241 |
| checkout, 64 MB, no wait | 1,100 | 135, 131 | 212, 217 | 372, 372 |
| checkout, 64 MB, no wait | 14,884, 19,158 | 83, 91 | 164, 175 | 422, 372 |

The platform's cost is the sum of node and instance in the first two rows. **At saturation it is 120 to 128 µs, which
meets the goal. At 1,100 requests/s it is 217 to 236 µs, which misses it.** In a profile at that rate about 90 µs of
the node's time is in system calls, and 55 of those in waking a sleeping core or being woken, which is dear in a VM.
With four busy loops keeping its four cores awake, a node spent 85 to 92 µs at the same rate.

The dearest idle node in each role, among 15, with a function deployed and with its waiting processes:

| | Member | Planner | Lead | Voter |
|---|---|---|---|---|
| % of a core | 0.73 | 0.59 | 0.63 | **1.42** |
| MB | 67 | 52 | 53 | 80 |

A voter misses the goal if relaying its etcd's heartbeats is counted as the node's work, as it is here. One that also
planned took 1.86% in another run. Not measured: an idle node after a 600 MB image, or in a large fleet.

## The node

A checkout held for 3 ms, at 1,100 requests/s on each of two nodes, the three programs running side by side:

| | Node, µs a request |
|---|---|
| net/http, ordinary system calls (4b5d142) | 459 |
| the first three changes below (ab6657b, with `cores.Govern` left out) | 227 |
| all four | 171 |

These include about 15 µs of answering the harness. Of 382 µs in the first profile, 103 were in Go's scheduler and 61 in
its monitor thread; afterwards 36 and 10, of 157. The first three changes were not measured apart.

1. **Our own loop around fasthttp's parser.** net/http reads in a second goroutine during every request. fasthttp's
   server was not tried: it reads a body before the handler can refuse it, which would undo the budget for large
   bodies. An idle connection now holds no buffer, and malformed HTTP gets our own problem and a request id. The price
   is that keep-alive, draining and the response's framing are ours to get right.
2. **Raw system calls** for small messages on sockets that cannot block (`rawio`). An ordinary one wakes the monitor.
3. **No false wake-ups.** Reading from a Unix socket tells the other end that it has room to write, which woke the node
   and the worker for nothing. Each now waits for input alone. The worker's share did not fall measurably.
4. **As few processors as the load needs** (`cores`). With one, Go has no thread to wake when a goroutine is ready.
   Moving, sealing or verifying an image takes all of them at once; anything else gets four times as many within 25 ms,
   or 100 ms from idle. At about 16,000 requests/s a node this gave 125 µs against 209. With a function that answers at
   once it gave only 168 against 190.

One node can take 20,000 requests/s. Two that went from 100 to 20,000 each in half a second, with room for 40 instances,
spent 87 µs a request, had a median of 0.62 ms, and refused 1.3%. With room for 16 they refused 21%, and 24% with all
their processors, so the limit there was not the number of processors.

An idle Go process makes too little garbage to collect any, and the node that ran a deploy kept 139 MB of it. A node now
collects once, three idle seconds after heavy work.

## The instance

The same 3 ms checkout, by `perf`, in separate runs:

| | Before, µs | After (65677de) |
|---|---|---|
| guest code | 218 | 164 |
| the whole worker | 374 | 291 |

The profile was flat: 319 functions, each run once from a cold cache. The lookups, about 40 µs, are all still there, as
are the template and the parsing of the request by `encoding/json`. The answer is now appended by hand, the wait goes
straight to the host (`sdk.Block`) and not through Go's scheduler, and there are fewer clock readings and allocations.

By the processes' own clocks, start-up and rebirths included, an instance spends 325 to 367 µs on such a checkout. The
gain is near the noise there: the old program took 412 to 495 µs in most runs, but 372 beside the new one's 367.

An instance that is being reborn now counts as busy. The pool hands out the warmest instance first, so it used to give
the next request to exactly that one.

## What did not help

A scheduler slice of 0.5 ms for the guest's thread, to be woken sooner on a crowded machine. Two nodes shared four cores
with four busy loops, in three pairs of runs:

| | Median, ms | 99th percentile, ms |
|---|---|---|
| default slice | 3.50, 3.79, 3.72 | 8.6, 11.7, 13.7 |
| short slice | 3.62, 3.56, 3.65 | 64.9, 11.7, 76.6 |

## What is left

- wasmtime's Go binding costs about 25 µs a checkout, in looking up types and boxing arguments. Calling its C interface
  directly would save most of that, but would put the checks on guest addresses in C.
- A spilled request still starts a goroutine at the far end, and its cost was not measured alone.
