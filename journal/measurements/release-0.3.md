# The figures of 0.3

`forktree-lab bench` on fresh 32-vCPU AMD EPYC virtual machines that ran nothing else, after 112 GB of their memory had been touched once.
Every run is here. None broke a promise or gave a wrong answer. "Other" is the CPU seconds, of 320 in the scored window, that none of the run's
processes got, mostly because the host withheld them.

## 0dd4934a in turn with c10dbb62

`onsale-16 --standby on`, unless another scenario is named. `burst-16` and `two-tenants-16` ran evicted. Each cell has the loss in per cent / p99 in ms / cost.

| Case | Seed | c10dbb62 | 0dd4934a | Other |
|---|---|---|---|---|
| Go | 23441 | 0 / 11 / 1.39 | 0 / 22 / 1.37 | 0, 0 |
| | 23442 | 0 / 11 / 1.37 | 0 / 10 / 1.35 | 0, 0 |
| | 23443 | 0 / 11 / 1.35 | 0 / 10 / 1.33 | 0, 0 |
| `burst-16` | 23441 | 11.6 / 182 / 1.42 | 8.3 / 169 / 1.40 | 0, 0 |
| | 23442 | 11.1 / 192 / 1.43 | 5.8 / 170 / 1.39 | 0, 0 |
| | 23443 | 10.7 / 186 / 1.42 | 7.5 / 171 / 1.40 | 0, 0 |
| Go with a ticker | 23443 | 1.9 / 207 / 1.74 | 0 / 10 / 1.36 | 0, 0 |
| Node.js | 23444 | 26.8 / 220 / 2.54 | 0 / 90 / 1.71 | 0, 0 |
| Java | 23444 | 52.4 / 259 / 4.05 | 0.53 / 193 / 1.88 | 7, 32 |
| Node.js, concurrency 8 | 23445 | | 0 / 70 / 0.63; **invalid,** the generator was 38 ms behind | 0 |
| Java, concurrency 8 | 23445 | | 0 / 56 / 0.68 | 43 |
| Go with orders, concurrency 8 | 23445 | | 0 / 32 / 0.41 | 52 |
| Go as replicas | 23445 | | 55.1 / 231 / 4.19; **invalid,** 28 ms behind | 8 |
| | 23448 | | 42.6 / 219 / 3.30 | 0 |
| | 23449 | | 48.6 / 221 / 3.69 | 0 |
| `payments-16`, Go | 23445 | | 0 / 126 / 1.34 | 0 |
| `reprice-16`, Go | 23448 | | 0 / 20 / 1.49; in force after 4.3 and 7.2 s | 0 |
| `two-tenants-16` | 23449 | | checkout 0 / 26 / 1.39; browsing 59.5 | 0 |
| `shop-16` | 23446 | | 12.5 in all; checkout 81.6, `queue` 5.5, `browse` 2.0 | 33 |

In the plain on-sale Go's instances took 53 to 54 CPU seconds, against 72 to 79. The burst's 64 instances were ready after 1.6 to 1.9 s, against 1.9 to 2.5.
The servers' pairs compare the labs too: only the newer one gives each node a scheduler group of its own, which by itself once took Node.js from 13.9% to 4.0%.
Earlier builds of 0.3 [lost more](servers-on-sale.md) with servers, and one run each does not show that this has ended.

## 4f57794a

Its product differs from 0dd4934a's only in `forktree rehearse`. All five runs had `--standby on`, and were valid.

| Case | Seed | Result | Other |
|---|---|---|---|
| `shop-faults-16` | 351 | 6.3 in all; checkout 36.2, the others 0.8 to 2.8. The new prices were in force after 5.7 s | 15 |
| `shop-16` | 352 | 8.5 in all; checkout 61.9, `browse` 5.7, the others 0.5 to 1.5. The processors waited 664 s for the host over the whole run | 22 |
| `reprice-16`, Node.js | 353 | 4.5 / 94 / 2.0, nearly all stale. The small change was in force after 5.8 s, and the whole one not by the end | 0 |
| `payments-16`, Java | 353 | 0.007 / 156 / 1.37 | 0 |
| `onsale-16`, Node.js, concurrency 8 | 353 | 0 / 10 / 0.60 | 0 |

**The release's `shop-16` has had no quiet host.** Over [all six runs without the weights](shop-on-one-machine.md), the checkout's loss follows "other": 21, 32, 36, 42, 62 and 82%
at 1, 4, 6, 7, 22 and 33 s. So the host probably explains the last two, but they are also the only ones of later code, and a regression is not ruled out.
The reprices may owe their gain to the touched memory and the quiet host, since nothing was changed for them.

**Not run:** the shop as replicas or with `random`, servers as replicas, `reprice-16` in Java and `payments-16` in Node.js.

## e2aa8d9c in turn with [the baseline](baseline.md), c0914b6

Both ran with the bench's default standby, so no idle node held the image. The last column is the seconds that the processors waited for the host, over both scenarios.

| Seed | `onsale-16`: c0914b6 | e2aa8d9c | `burst-16`: c0914b6 | e2aa8d9c | Waited |
|---|---|---|---|---|---|
| 23301 | 7.8 / 219 / 2.11 | 0 / 60 / 1.48 | 45.0 / 383 / 3.08, **invalid** | 10.3 / 195 / 1.57 | **162, 113** |
| 23302 | 1.1 / 168 / 1.87 | 0 / 11 / 1.35 | 12.9 / 203 / 1.92 | 7.5 / 182 / 1.38 | 7, 0 |
| 23303 | 0.39 / 81 / 1.78 | 0 / 15 / 1.36 | 11.6 / 206 / 1.90 | 7.5 / 176 / 1.40 | 5, 4 |

The first round says little. In the others the burst's scale-out took about as long as the baseline's: 1.64 and 1.74 s against 1.83 and 1.64.
