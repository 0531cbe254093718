# Refusals with time to spare

**Problem.** On starved machines two tests had requests refused as overload, with most of a 5 s deadline left and no overload
([two-cores.md](../measurements/two-cores.md)). We had every refusing node log its queue, its table and its quotes, and ran the tests beside busy
loops and with nodes stopped at random. There were five causes.

| What the node saw | What it does now |
|---|---|
| Two instances were ready, six were starting and 17 requests queued. Forks took over 100 ms, so it counted two and quoted 3.6 s | Forks that have begun share the queue, after the time that a fork takes |
| The only node in its table refused, having no instance: it was draining, or its rights had moved | That is no overload, and costs no try. A node with no instance of its own parks the request until the next table |
| A refusal from seconds before, even from before the peer's restart, still let only one request through at a time | A window ends when a peer that had no instance answers with one, or after 5 s unused |
| Its very first request met a stall, so it took 400 ms for the pace of a 5 ms function | The first counts as four times the sample at most, until the second bears it out |
| Requests had been parked for 3 s while a right moved. It quoted those 3 s as the wait at the new instance | The age of the queue starts again at a first fork, and when that is ready |

The last hid behind the others. The run that showed it had lost 76 requests as a right took 3 s to move. With each of the
test's two moves held up that long, it lost 142 to 148 before, 141 to 147 with the first four changes, and none with all five
(eight runs each).

## Simulated

Before and after, means of three seeds.

| | Lost | Cost |
|---|---|---|
| `onsale-800` | 0, 0 | 1.221, 1.222 |
| `burst-800` | 7.49%, 7.46% | 1.317, 1.316 |
| `faults-800` | 0.002%, 0.002% | 1.219, 1.221 |

In `scenarios/varied` no cost rose by more than 0.006. No loss rose by more than 0.01 points, but for `two-waves-800`: 0.28% and
0.30%. Twenty seeds of it, with windows of 0.5 s, gave 0.442% and 0.444%.

**How long an unused window lasts** is a trade. `varied/stalls-100`, means of 48 seeds:

| | Lost | Cost |
|---|---|---|
| for ever | 37.35% | 4.58 |
| **5 s** | 37.35% | 4.58 |
| 2 s | 37.27% | 4.59 |
| 0.5 s | 36.97% | 4.64 |

Every old window that we caught came from a peer with no instance, which the other rule ends. So we took the time that costs
nothing. Commit b267d51 still has 0.5 s.

## A slow first fork

An outside check saw one request refused after 274 ms, while those sent before and after it were answered in 20 by the next node. Its own
node had no instance, and the first, restored by CRIU on a busy machine, took half a second. Parked requests were routed again with each
table, but only until a fork had begun. Then they were tied to it. That is our reading of the record, which does not show the queue; a
test of that state is refused in the same way (`TestRequestLeavesASlowFirstForkForAPeer`).

Now a queue counts as parked again once it has waited 36 ms for a first instance. Its requests move only if another node is the
better choice. A timer on each request was not built: routing again can also refuse, and a lone node would have given up early.

## Limits

- If a listed peer never gets an instance, a request is refused near its deadline and not at once.
- A queue on an image that is still arriving counts no slow fork, since nothing foretells when a lazy clone will be ready.
