# The on-sale with the old generation, and with real replicas

`bench scenarios/onsale-16.yaml --standby on`, on a 32-vCPU AMD EPYC machine that ran nothing else. c10dbb62 and the new code ran in turn,
each run on a new random seed. The first three rounds are of 113c01c8, just after the collector landed, and the last three of 2a153f5b.
The last column is the seconds that the machine's processors waited for its host, for the old code's round and the new's.

| Round | c10dbb62 | New | c10dbb62, ticker | New, ticker | New, `--policy replicas` | Waited |
|---|---|---|---|---|---|---|
| 1 | 0 | 0 | 1.99% | 0 | | 5, 1 |
| 2 | 0 | 0 | 0.06% | 0 | | 2, 1 |
| 3 | 0 | 0 | 6.74% | 0 | | 8, 2 |
| 4 | 0 | 0 | 1.84% | 0 | 91.8% | 35, 2 |
| 5 | 0 | 0 | 11.9% | 0 | 70.7% | 8, 4 |
| 6 | 0.32%, invalid | **31.9%, invalid** | 10.9% | 0 | 78.2% | 183, 253 |

Round 6 says nothing about either: the host was crowded, and both plain runs were invalid because the load generator itself fell behind
(by 27 and 234 ms at p99). No answer was wrong in rounds 4 to 6, where that line was kept.

With the ticker, p99 went from 166-231 ms to 10-12 ms, and cost from 1.70-1.95 to 1.39-1.44 (rounds 1 to 5). An earlier single run of c10dbb62 had lost
23% with it; none here lost as much.

**Real cold starts are far worse than modelled ones.** `--policy cold` only waits for 4 s, and lost 16%. A real replica is ready in 1.7 s by
itself, and yet 71 to 92% were lost. About 88 were started, each building its heap on the 32 cores that also serve; presumably they starve the
instances that are ready, though that was not profiled. Nothing limits starts by idle cores yet.

## At 0222512e

The plain on-sale and the one with a ticker lost nothing in one more run each (p99 10.8 and 10.5 ms). As replicas it lost 91.1%, on a crowded host.
`make demo` lost 17.3% with modelled cold starts, and nothing with clones. `burst-16`, in turn with c10dbb62:

| c10dbb62 | 0222512e | Waited |
|---|---|---|
| 17.7% | 15.6% | 21, 89 |
| 10.8% | 10.3% | 0, 1 |
| 12.0% | 10.9% | 3, 0 |

## Clones' start, before and after the move of packages

Paths decide the order of initialisers, which a worker runs as it starts. e84ce7c2 and 2a153f5b ran in turn on the same machine. No difference shows.

| ms | Before | After |
|---|---|---|
| `BenchmarkFirstAnswer`, with no process waiting | 12.1, 9.9, 9.5 | 11.7, 9.9, 10.1 |
| The same, with one waiting | 4.8, 4.4, 4.1 | 4.9, 4.6, 5.0 |
| Real nodes, a 64 MB checkout scaled to 12: the median of 36 starts | 22.8, 21.1, 24.1 | 31.7, 20.2, 18.1 |
