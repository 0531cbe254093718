# The load generator

**Problem.** On one machine the generator shares its cores with the system it judges, at 18,000 requests/s. On a fleet
it runs beside a node on two cores. Whatever CPU it takes, and however late it sends, is charged to the system. It must
also know exactly whether a request was written, because it may never send one twice.

Test bed: one 32-core VM, shared with other work. The servers were `net/http` on loopback, holding each request for
3 ms. Each figure is one run of 3 s (`BenchmarkGenerator`, and throwaway variants of it). Lag is from due to sent.

| Option | CPU a request at 3,000/s | at 18,000/s | Lag at 18,000/s, p50 / p99 |
|---|---|---|---|
| `net/http` client, a goroutine a request, one server, no checking and no record | 286 µs | 181 µs | not measured |
| **One loop around epoll that wakes for every event** | 83 µs | 29 µs | 0.07 / 1.3 ms |
| The same, waking every 200 µs | 75 µs | 22 µs | 0.31 / 1.3 ms |
| The same, waking every 500 µs | 60 µs | 20 µs | 0.61 / 2.6 ms |

On a quieter machine the chosen option gave 81 and 28 µs, and 0.06 / 0.2 ms.

**Chosen: wake for every event.** The standard client would take over three cores at the peak; the loop takes half of
one. Batching saves under a fifth of a core more, but delays both the send and the reading of the answer, and that would
be a visible part of a 3 ms request's latency. We expected batching to help most at low rates, where nearly every event
needs its own wake-up; it saved only a tenth to a quarter there. The price of the choice is a small HTTP/1.1 response parser
of our own. Fuzzing it against `net/http` found one disagreement, over bare line feeds, which it now rejects.

The oracle takes 1.4 µs an answer, so it runs in the loop. A record is 68 bytes with the benchmark's short request ids,
and is written by another goroutine, because the disk is shared with snapshots being synced.

**A third of its CPU went to Go's monitor thread,** which every ordinary system call wakes. On 100 machines a request cost
163 µs. The loop now makes raw calls, and keeps its processor while it sleeps. In a rehearsal at 1,125 requests/s a
generator, three runs each in turn, a request went from 97-119 µs to 59-79 µs. Most of the rest is the kernel's: sleeping,
waking and TCP.

**Where the rules needed a reading**

- Only 429 is a refusal, and only a refusal is retried. A broken connection is `failed`.
- An error status from an instance is `wrong`: every request is valid, so the function had no reason to fail.
- Any bytes from a node end its silence. An avoided node is asked for `/healthz` every 20 ms. A connection that opens
  proves nothing, since the kernel accepts it for a frozen process.
- If a whole site is silent its buyers still go to it, as its nodes take connections. They leave only a site that
  refuses.
- Waiting for a node to accept a connection is the system's latency. Waiting because the generator has no descriptor
  left is the generator's lag, and can make a run invalid.
- Percentiles are of correct answers, late ones included. Counting refusals would make an overloaded run look fast.

## Browsers

Connections that are opened beforehand hide most of what a buyer costs a node, so `buyers` gives each its own.

- **The rate.** Starting browsers at a third of `rps` would make requests trail the ramp by seconds. So requests keep their Poisson
  stream, and each goes to a browser that has thought long enough, or else to a new one. In `hard/browsers-16` that makes about 8,000 new
  connections a second at the top of the ramp, by arithmetic, and 4,000 on average after it.
- **The address.** Binding each to one of 127/8 works only on the node's own machine. The PROXY protocol works everywhere, and is what
  the shipped HAProxy sends.
- **The cost** ([since halved](cheap-browsers.md)). With Go's TLS and HTTP/2, a browser of three requests costs the generator about 1.5 ms, in one run at 1,000 requests a
  second. The handshake is 43% of that, and system calls, some of them its own, 21%. We did not write a client around the frames, since it could save little
  of either. X25519 alone would be cheaper, but would also spare the node the ML-KEM that real browsers ask of it.
- **Descriptors.** Up to `rps` times `think_s` browsers are connected at once, which is 24,000 there. `bench` starts as many generators
  as that needs.
