# What a call and a hop cost the node

**Problem.** A Go function's call crosses a net/http transport, a socket pair and the gateway. In a profile of the shop's chain, the transport and its two goroutines were 8% of the nodes' time.

**A call in memory was built (c73f0a02) and removed (1c96c843).** It wrote the request to a buffer, ran the gateway's handler on a kept goroutine, and read the answer from a pipe.

| `BenchmarkCall`, the nodes' µs that a call adds; one run each, on a busy machine | Socket pair | In memory |
|---|---|---|
| Same node, 32 clients | 126 | 128 |
| Same node, one client | 255 | 203 |
| Another node, 32 clients | 281 | 202 |
| Another node, one client | 490 | 533 |

That is no clear gain, for 230 more lines, among them a second copy of the transport's rules for gzip, interim answers and long headers. The HTTP text is still written and parsed,
and each call pays for a connection's account. To skip those, the gateway's admission would have to be parted from its HTTP parser. We estimate 40 µs from that.

**A call with no HTTP was then built, and stays (06209f6f).** The request's fields fill an exchange as those of HTTP/2 do, and the answer's are gathered as they are. So admission is still written once.
It runs on a kept goroutine, since a call that is given up must return before its callee has. The rules for gzip and long headers do have a second copy, of about 50 lines.

| The same, on ten cores of a busier machine; one run each | Socket pair | No HTTP |
|---|---|---|
| Same node, 32 clients | 338 | 211 |
| Same node, one client | 409 | 330 |
| Another node, 32 clients | 496 | 291 |
| Another node, one client | 1,000 | 760 |

The second column also has the first two changes to [the governor](one-processor.md#processors), so the gain is not this one's alone. A call includes the callee's own request, which is 100 to 200 µs of each figure.

**Hops.** A forwarded request copied and scanned the list of all connections, and now looks at its own peer's (e45cebd0). It is served on a goroutine that is kept (8b1ee52e).
Starting goroutines and growing their stacks was under 2% of the profile, so that gain is too small to measure here.

Callees' instances are now [placed with their callers](near-calls.md).

## Why an instance gave 250 answers a second, and not 333

Not because of its queue. Sixteen instances of 3 ms on four nodes, 1.8 ms apart, were offered 9% more than they could serve. Each figure is one real run.

| Cores | Busy | Answers a second, for each instance |
|---|---|---|
| 6 | 36% | 324 |
| 3 | 73% | 313 |
| 2 | 86% | 166 |

The handler's 3 ms are mostly a timed wait, after which it needs a core again. The simulator gives 288 with two slow cores for each node and a queue at every one.
At full size the hosts also withheld 11% of the time, unevenly. So the cure is less CPU for each request, and fewer buyers at starved nodes. We did not confirm that on machines.
