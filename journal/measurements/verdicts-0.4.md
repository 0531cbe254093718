# Verdicts for 0.4

Every target of this release, with its latest figure. All runs on this page were valid, and none gave a wrong answer or broke a promise.

**The on-sale lost nothing with the defaults, in ten runs of Node.js and Java.** At one request at a time Node.js misses, in two runs of five. `shop-16` and `shop-faults-16` meet their targets, in three runs each.
Nothing meets its target at full size, and most targets for copies are missed. **One figure is worse than at c03f4e22:** the cost of `burst-16` is 1.85 for 1.4, since it [keeps its instances](#c03f4e22-and-f2aad09f-in-turn).

## The runs

Three virtual machines, one for each table, of 32 AMD EPYC cores that ran nothing else, though their hosts had other tenants. Defaults are the shipped ones, the seeds are new, and there was no warm-up. Every run is listed.
The command is `forktree-lab bench scenarios/[hard/]NAME.yaml --standby on --seed SEED`, without `--standby` for `burst-16` and `one-show-16`. "Default" is `--concurrency default`.
In a shop, p99 and cost are the busiest function's. "Withheld" is the host's share of the cores in the scored window, which c03f4e22's lab does not report.

### c03f4e22 and 7b34c59b, in turn

c03f4e22 ran on the first three seeds only. `waves-12`, `shared-callee-8`, `retry-storm-12` and `slow-uplink-12` ran side by side, on 5, 8, 8 and 10 cores of their own.

| Run | Commit | Seed | Lost, % | p99, ms | Cost | Cores busy, % | Withheld, % | Deploy, s | |
|---|---|---|---|---|---|---|---|---|---|
| `browsers-16`, Go | 7b34c59b | 91104 | 0 | 43.6 | 1.84 | 50 | 0.2 | 6 |  |
| `onsale-16`, Go | 7b34c59b | 91101 | 0 | 11.4 | 1.34 | 32 | 0 | 6 |  |
| `onsale-16`, Java | c03f4e22 | 91101 | 45.188 | 211.8 | 2.52 | 87 |  | 74 |  |
| `onsale-16`, Java | c03f4e22 | 91102 | 30.321 | 208.5 | 2.55 | 83 |  | 73 |  |
| `onsale-16`, Java | c03f4e22 | 91103 | 31.79 | 212.1 | 2.61 | 84 |  | 73 |  |
| `onsale-16`, Java | 7b34c59b | 91101 | 0 | 42.3 | 1.86 | 55 | 0.8 | 27 |  |
| `onsale-16`, Java | 7b34c59b | 91102 | 0 | 24.4 | 1.79 | 52 | 0.3 | 26 |  |
| `onsale-16`, Java | 7b34c59b | 91103 | 0 | 63.3 | 1.84 | 54 | 0.4 | 26 |  |
| `onsale-16`, Java | 7b34c59b | 91104 | 0 | 61.9 | 1.89 | 61 | 5.4 | 25 |  |
| `onsale-16`, Java, `prestarted` | 7b34c59b | 91105 | 0.209 | 154.8 | 1.88 | 56 | 3 | 24 |  |
| `onsale-16`, Java, `replicas` | 7b34c59b | 91104 | 81.407 | 213.5 | 2.71 | 78 | 0.7 | 6 |  |
| `onsale-16`, Java, default | 7b34c59b | 91101 | 0 | 10.2 | 0.61 | 42 | 0.1 | 21 |  |
| `onsale-16`, Java, default | 7b34c59b | 91102 | 0 | 9 | 0.62 | 42 | 0.2 | 21 |  |
| `onsale-16`, Java, default | 7b34c59b | 91103 | 0 | 10.7 | 0.64 | 45 | 0.2 | 22 |  |
| `onsale-16`, Java, default | 7b34c59b | 91104 | 0 | 28.1 | 0.65 | 53 | 10.9 | 23 |  |
| `onsale-16`, Node.js | c03f4e22 | 91101 | 14.378 | 204.1 | 2.10 | 84 |  | 59 |  |
| `onsale-16`, Node.js | c03f4e22 | 91102 | 10.377 | 200.4 | 2.03 | 80 |  | 53 |  |
| `onsale-16`, Node.js | c03f4e22 | 91103 | 10.715 | 196.1 | 2.00 | 81 |  | 52 |  |
| `onsale-16`, Node.js | 7b34c59b | 91101 | 1.308 | 160.9 | 1.88 | 70 | 6.9 | 23 |  |
| `onsale-16`, Node.js | 7b34c59b | 91102 | 0 | 53.4 | 1.83 | 66 | 4 | 23 |  |
| `onsale-16`, Node.js | 7b34c59b | 91103 | 1.522 | 153.8 | 1.87 | 69 | 3.3 | 26 |  |
| `onsale-16`, Node.js | 7b34c59b | 91104 | 0 | 55.1 | 1.82 | 68 | 0.9 | 25 |  |
| `onsale-16`, Node.js, `prestarted` | 7b34c59b | 91104 | 0 | 52.5 | 1.84 | 64 | 0.2 | 24 |  |
| `onsale-16`, Node.js, `replicas` | 7b34c59b | 91105 | 95.022 | 221 | 18.18 | 93 | 2.2 | 12 |  |
| `onsale-16`, Node.js, default | 7b34c59b | 91101 | 0 | 11.7 | 0.61 | 37 | 0.2 | 20 |  |
| `onsale-16`, Node.js, default | 7b34c59b | 91102 | 0 | 10.1 | 0.60 | 33 | 0.1 | 19 |  |
| `onsale-16`, Node.js, default | 7b34c59b | 91103 | 0 | 11.8 | 0.60 | 36 | 0.1 | 20 |  |
| `onsale-16`, Node.js, default | 7b34c59b | 91104 | 0 | 14.5 | 0.63 | 36 | 0.1 | 20 |  |
| `retry-storm-12`, Go | 7b34c59b | 91101 | 49.559 | 269.1 | 1.10 | 35 | 0.1 | 5 |  |
| `retry-storm-12`, Go | 7b34c59b | 91102 | 49.098 | 257.6 | 1.10 | 37 | 0.1 | 5 |  |
| `retry-storm-12`, Go | 7b34c59b | 91103 | 48.544 | 258.1 | 1.09 | 38 | 0.4 | 5 |  |
| `shared-callee-8`, Go | 7b34c59b | 91101 | 55.869 | 214.4 | 17.42 | 40 | 0.1 | 11 | `crawl` 70.885; `orders` 0.079 |
| `shared-callee-8`, Go | 7b34c59b | 91102 | 55.611 | 216.2 | 18.59 | 45 | 0.1 | 9 | `crawl` 70.855; `orders` 0.104 |
| `shared-callee-8`, Go | 7b34c59b | 91103 | 55.853 | 214.8 | 16.88 | 46 | 0.3 | 12 | `crawl` 70.821; `orders` 0.053 |
| `shop-16`, default | 7b34c59b | 91103 | 0.054 | 43.3 | 2.39 | 70 | 3.3 | 89 | `checkout` 0.481 |
| `shop-faults-16`, default | 7b34c59b | 91105 | 0.719 | 28.5 | 2.16 | 68 | 0.5 | 81 | 0.674 at dead nodes; `checkout` 1.572 (1.185 at dead nodes); `account` 0.777 (0.777 at dead nodes); `reports` 0.714 (0.714 at dead nodes) |
| `slow-uplink-12`, Go | 7b34c59b | 91101 | 12.117 | 163.6 | 1.44 | 27 | 0 | 5 |  |
| `slow-uplink-12`, Go | 7b34c59b | 91102 | 12.33 | 165.6 | 1.51 | 28 | 0.1 | 4 |  |
| `slow-uplink-12`, Go | 7b34c59b | 91103 | 12.526 | 162.1 | 1.51 | 30 | 0.7 | 5 |  |
| `starved-16`, Go | 7b34c59b | 91104 | 0.192 | 56.2 | 1.53 | 32 | 0.1 | 5 |  |
| `step-16`, Go, default | 7b34c59b | 91101 | 0 | 26.8 | 1.74 | 72 | 0.4 | 6 |  |
| `step-16`, Java, default | 7b34c59b | 91102 | 0 | 17.3 | 1.05 | 65 | 0.4 | 22 |  |
| `step-16`, Node.js, default | 7b34c59b | 91102 | 0 | 49.1 | 1.30 | 60 | 0.4 | 20 |  |
| `waves-12`, Go | 7b34c59b | 91101 | 0 | 98.5 | 5.76 | 31 | 0 | 7 |  |
| `waves-12`, Go | 7b34c59b | 91102 | 0 | 108 | 5.75 | 33 | 0.1 | 6 |  |
| `waves-12`, Go | 7b34c59b | 91103 | 0 | 112.1 | 5.74 | 34 | 0.4 | 7 |  |

### c03f4e22 and a776eca5, in turn

`shop-stranded-16`, `shop-many-lanes-16` and `chain-wake-12` ran side by side on ten cores each, while the last two cores ran the comparison with nginx. `shop-silent-site-16` had all 32.

| Run | Commit | Seed | Lost, % | p99, ms | Cost | Cores busy, % | Withheld, % | Deploy, s | |
|---|---|---|---|---|---|---|---|---|---|
| `browsers-16`, Node.js, default | a776eca5 | 91203 | 0.045 | 103.2 | 0.99 | 58 | 1.8 | 20 |  |
| `burst-16`, Go | c03f4e22 | 91201 | 11.968 | 202.6 | 1.48 | 51 |  | 8 |  |
| `burst-16`, Go | c03f4e22 | 91202 | 7.699 | 174.4 | 1.40 | 46 |  | 5 |  |
| `burst-16`, Go | c03f4e22 | 91203 | 7.149 | 169.6 | 1.38 | 45 |  | 6 |  |
| `burst-16`, Go | a776eca5 | 91201 | 8.135 | 173.1 | 1.83 | 48 | 1.4 | 6 |  |
| `burst-16`, Go | a776eca5 | 91202 | 6.984 | 180.5 | 1.87 | 45 | 0.2 | 6 |  |
| `burst-16`, Go | a776eca5 | 91203 | 6.411 | 172.3 | 1.85 | 45 | 0.2 | 6 |  |
| `burst-16`, Go, `full-only` | a776eca5 | 91201 | 6.644 | 172 | 1.84 | 46 | 0.2 | 5 |  |
| `burst-16`, Go, `lazy-only` | a776eca5 | 91201 | 6.642 | 170.4 | 1.86 | 46 | 0.1 | 5 |  |
| `burst-16`, Go, `random` | a776eca5 | 91201 | 6.859 | 174.3 | 1.85 | 46 | 0.2 | 6 |  |
| `chain-wake-12` | a776eca5 | 91202 | 3.734 | 248.5 | 34.24 | 31 | 0 | 22 |  |
| `shop-many-lanes-16` | a776eca5 | 91202 | 10.8 | 265.3 | 3.55 | 80 | 0.1 | 22 | 0.658 at dead nodes |
| `shop-silent-site-16` | a776eca5 | 91203 | 0.761 | 148.7 | 3.74 | 24 | 0.1 | 14 | 0.761 at dead nodes |
| `shop-stranded-16` | a776eca5 | 91202 | 7.662 | 239.5 | 1.82 | 77 | 0.1 | 21 | 0.827 at dead nodes |

`go test ./test/cost -run - -bench 'BesideNginx/server|Refusal$' -benchtime 1x -count 3` gave these µs of CPU. The second line of each is of 270f154e, on two cores of a machine with a load average near 300.
We take it for noise, since nginx and the node did not meet the same crowd, but it shows that the cost of a hop and of a refusal can be far higher there.

| | | nginx | A node | With a hop |
|---|---|---|---|---|
| 1,100 a second | quiet | 109, 107, 94 | 178, 178, 177 | 309, 306, 309 |
| | crowded | 91, 96, 92 | 195, 170, 162 | 301, 261, 333 |
| Saturated | quiet | 65, 77, 61 | 99, 110, 101 | 202, 209, 222 |
| | crowded | 53, 53, 53 | 102, 93, 92 | 336, 243, 272 |
| A refusal: new buyers; 5,000 in turn | quiet | 13.8, 9.8, 9.0 | 18.4, 19.7, 16.6; 18.0, 17.4, 18.8 | |
| | crowded | 14.3, 15.9, 16.8 | 58, 53, 47; 58, 69, 33 | |

### 7b34c59b and 77064fe0, in turn

The stranded shop had [once lost 22%](shop-misses-0.4.md), after a change to routing. **These pairs show no regression.** It ran beside `shop-many-lanes-16` and `slow-uplink-12`, on ten cores each.
The on-sale's fifth seed is here, so it is of a later commit than the other four. "In force" is for the small change, and then for the whole one.

| Run | Commit | Seed | Lost, % | p99, ms | Cost | Cores busy, % | Withheld, % | Deploy, s | |
|---|---|---|---|---|---|---|---|---|---|
| `one-show-16`, Java | 77064fe0 | 91303 | 19.793 | 213.6 | 2.06 | 75 | 0.8 | 24 |  |
| `one-show-16`, Java, `full-only` | 77064fe0 | 91303 | 29.952 | 211.3 | 1.79 | 72 | 3.1 | 24 |  |
| `one-show-16`, Node.js | 77064fe0 | 91303 | 15.712 | 215.8 | 2.04 | 82 | 0.8 | 35 |  |
| `one-show-16`, Node.js, `full-only` | 77064fe0 | 91303 | 30.943 | 215.6 | 1.82 | 74 | 3.4 | 36 |  |
| `onsale-16`, Go | 77064fe0 | 91303 | 0 | 11.9 | 1.35 | 32 | 0.1 | 6 |  |
| `onsale-16`, Java | 77064fe0 | 91301 | 0 | 45.4 | 1.85 | 56 | 0.6 | 26 |  |
| `onsale-16`, Java, default | 77064fe0 | 91301 | 0 | 8.3 | 0.60 | 41 | 0.2 | 22 |  |
| `onsale-16`, Node.js | 77064fe0 | 91301 | 0 | 54.4 | 1.77 | 67 | 0.3 | 22 |  |
| `onsale-16`, Node.js, default | 77064fe0 | 91301 | 0 | 10.8 | 0.61 | 34 | 0.1 | 20 |  |
| `reprice-16`, Go | 77064fe0 | 91302 | 0 | 18.1 | 1.60 | 41 | 0.1 | 6 | in force: 3 s; 5.8 s |
| `reprice-16`, Java | 77064fe0 | 91302 | 10.273 | 171 | 2.53 | 77 | 2.2 | 28 | in force: 4.6 s; not by the end |
| `reprice-16`, Node.js | 77064fe0 | 91302 | 0.206 | 189.8 | 2.02 | 70 | 0.9 | 27 | in force: 5.3 s; 13 s |
| `shop-many-lanes-16` | 7b34c59b | 91301 | 7.11 | 250.5 | 3.22 | 79 | 0.2 | 22 | 0.63 at dead nodes |
| `shop-many-lanes-16` | 7b34c59b | 91302 | 6.373 | 267.2 | 3.33 | 80 | 0.1 | 17 | 0.585 at dead nodes |
| `shop-many-lanes-16` | 7b34c59b | 91303 | 5.779 | 238.4 | 3.14 | 78 | 0.1 | 18 | 0.904 at dead nodes |
| `shop-many-lanes-16` | 77064fe0 | 91301 | 5.744 | 249.3 | 3.06 | 76 | 0.1 | 22 | 0.691 at dead nodes |
| `shop-many-lanes-16` | 77064fe0 | 91302 | 2.255 | 239.6 | 3.17 | 71 | 0 | 21 | 0.554 at dead nodes |
| `shop-many-lanes-16` | 77064fe0 | 91303 | 7.201 | 266.6 | 3.26 | 80 | 0.2 | 19 | 0.773 at dead nodes |
| `shop-stranded-16` | 7b34c59b | 91301 | 5.536 | 232.4 | 1.76 | 77 | 0.2 | 23 | 0.722 at dead nodes |
| `shop-stranded-16` | 7b34c59b | 91302 | 5.534 | 233.9 | 1.79 | 74 | 0.1 | 21 | 0.546 at dead nodes |
| `shop-stranded-16` | 7b34c59b | 91303 | 5.316 | 223.2 | 1.77 | 74 | 0.1 | 22 | 0.711 at dead nodes |
| `shop-stranded-16` | 77064fe0 | 91301 | 4.699 | 227.4 | 1.77 | 75 | 0.2 | 19 | 0.745 at dead nodes |
| `shop-stranded-16` | 77064fe0 | 91302 | 0.978 | 207.4 | 1.69 | 66 | 0 | 21 | 0.408 at dead nodes |
| `shop-stranded-16` | 77064fe0 | 91303 | 4.543 | 221.9 | 1.75 | 77 | 0.1 | 19 | 0.533 at dead nodes |
| `slow-uplink-12`, Go | 7b34c59b | 91301 | 12.655 | 163.1 | 1.50 | 27 | 0.1 | 5 |  |
| `slow-uplink-12`, Go | 7b34c59b | 91302 | 12.736 | 140.6 | 1.49 | 28 | 0.1 | 4 |  |
| `slow-uplink-12`, Go | 7b34c59b | 91303 | 11.323 | 163.5 | 1.51 | 29 | 0.1 | 4 |  |
| `slow-uplink-12`, Go | 77064fe0 | 91301 | 12.336 | 163.5 | 1.47 | 25 | 0 | 5 |  |
| `slow-uplink-12`, Go | 77064fe0 | 91302 | 12.632 | 160.6 | 1.45 | 26 | 0 | 4 |  |
| `slow-uplink-12`, Go | 77064fe0 | 91303 | 11.519 | 161.5 | 1.49 | 30 | 0.1 | 4 |  |

### c03f4e22 and f2aad09f, in turn

| Run | Commit | Seeds | Lost, % | p99, ms | Cost | Withheld, % |
|---|---|---|---|---|---|---|
| `burst-16` | c03f4e22 | 91401 to 91403 | 10.3, 8.3, 7.5 | 191, 177, 172 | 1.46, 1.43, 1.40 | |
| `burst-16` | f2aad09f | the same | 8.1, 6.9, 6.7 | 194, 173, 171 | 1.88, 1.83, 1.82 | 3.4, 0.6, 0.2 |
| `shop-16`, default | f2aad09f | 91401, 91403 | 0.012, 0.060 | 68, 31 | 2.57, 2.46 | 1.0, 1.9 |
| `shop-faults-16`, default | f2aad09f | the same | 0.914, 0.811; at dead nodes 0.913, 0.782 | 30, 23 | 1.90, 2.07 | 0.2, 0.1 |
| `starved-16` | f2aad09f | the same | 0.147, 0.060 | 37, 26 | 1.52, 1.66 | 0.1, 0 |

**Why the burst costs more.** Both builds reach 85 to 96 instances while they work off the backlog. c03f4e22 falls to 66 within four seconds, and the release stays at 92 to 95.
That fits [keeping what was busy](../decisions/lulls.md) for `idle`, which is what carries the waves. We did not turn that rule off to prove it.

Both shops without the flag, at seed 91402, were cut off by our own limit of 200 s. They were run again on another machine of 32 cores, which was 81 and 73% busy, with 6 and 3% withheld, and lost 23.5 and 9.8%.
c03f4e22's manual has 8.5 and 12.5 for the first, and 6.3 for the second; [earlier runs](shop-on-one-machine.md) lost up to 57 on starved hosts. That looked like a regression, so we ran two pairs of `shop-16` in turn, at seeds 91501 and 91502.
The release lost 2.1 and 1.1%, with under 1% withheld, and c03f4e22 6.4 and 12.8; of checkouts, 19 and 10 for 58 and 68. So we put the 23.5 down to its host.

## Targets

Losses are in per cent. The targets ask for five seeds on one machine, and each row shows how many it has. A figure that is not in the runs above is from the linked page, which names its build.

### Node.js and Java

| Target | Figure | Verdict | More, and what stands in the way |
|---|---|---|---|
| `onsale-16` at one request at a time, in Node.js: median under 0.1, worst under 1 | 0, 0, 0, 1.31, 1.52; c03f4e22 10 to 14 | The median is met, and **the worst is missed** | [Its 96 lanes are full, and each hand-over waits for a core](onsale-servers-0.4.md#with-a-cushion-and-a-larger-young-generation) |
| The same in Java | 0 in five; c03f4e22 30 to 45 | Met | |
| With the default: none lost, p99 under 50 ms | 0 in ten; 8 to 28 ms | Met | [default-concurrency](../decisions/default-concurrency.md) |
| `step-16` in all three: under 0.5 | 0, in one run each | Met, on few seeds | [Go once lost 13 on a host that withheld 11%](onsale-servers-0.4.md#with-a-cushion-and-a-larger-young-generation) |
| `waves-12` on five cores: under 1 | 0, 0, 0 | Met | [lulls](../decisions/lulls.md) |
| A start's CPU: 0.6 times c03f4e22's | Node.js 0.86; Java 0.78 | **Missed** | [CRIU and page tables](../decisions/start-cost.md) |
| Java's deploy: half of c03f4e22's time | 26 s for 73, by medians | Met | [short-warm-ups](../decisions/short-warm-ups.md) |

### Starved machines and full size

| Target | Figure | Verdict | More, and what stands in the way |
|---|---|---|---|
| `starved-16`: under 0.5 | 0.19, 0.15, 0.06 | Met, in three runs | [Earlier: four under 0.1, and an invalid 1.96](hard-cases-0.4.md) |
| `slow-uplink-12`: under 12.5, p99 under 250 ms | 11.3 to 12.7; 141 to 166 ms | **Missed** in four runs of nine, by 0.24 at most | [link-lag](../decisions/link-lag.md) |
| `sale-800`: under 0.1, p99 under 75 ms | 0.076, 0.137; 77, 121 ms. The release, on 292 nodes: 0.32; 121 ms | **Missed** | [A tail of slow machines](full-size-0.4.md), and [the release's runs](release-on-machines-0.4.md) |
| `site-lost-800`: under 2, and 0.5 in the last second | 5.1, 6.2, 7.3, 9.5; 7.6 and more. The release, on 292 nodes: 0.90, 1.68; 0.39, 1.58 | **Missed.** The release was not run at full size | [Too few rights for instances that wait for cores](full-size-0.4.md#where-the-time-goes), and [the release's runs](release-on-machines-0.4.md) |
| A planner of 136 nodes: a tenth of the bytes | 7.9 kB a round for 729 | Met | [planning-messages](../decisions/planning-messages.md) |
| And under 20% of a core | 26% | **Missed** | [The count of messages](../decisions/planning-tempo.md#136-nodes-again) |
| 400 nodes: members in 20 s; idle sockets grow linearly | 87 s; 9 for each node | **Missed**; met | [Starved voters](../decisions/large-sites.md#400-nodes) |
| 4,000 simulated nodes: no planner over half a core | 30% | Met, in one run | [planning-tempo](../decisions/planning-tempo.md#4000-nodes) |
| The simulator within twice each real loss over 0.5 | 13 of 17 | **Missed** | [It is far too hopeful about the shop](simulator-0.4.md) |

### The shop

| Target | Figure | Verdict | More, and what stands in the way |
|---|---|---|---|
| `shop-16`: under 0.2, and 1 for each | 0.054, 0.012, 0.060; checkouts 0.48, 0.11, 0.54 | Met, in three runs | |
| `shop-faults-16`: under 0.4 and 1 for each without dead nodes, and 1 with them | 0.045, 0.001, 0.029; checkouts 0.39, 0.01, 0.17; 0.72, 0.91, 0.81 | Met, in three runs | |
| `shop-32`, likewise | 0.26 to 4.1; checkouts 2.5 to 45; 0.94 to 4.9 | **Missed** | [The checkout's hold](copies-on-machines-0.4.md#releases-and-the-shop) |
| `shop-200`: under 1 without dead nodes | 4.6 | **Missed** | [Cores for its chain](full-size-0.4.md#where-the-time-goes) |
| The three smaller shops without the flag: reported | `shop-16` 2.1, 1.1, 23.5, of checkouts 19, 10, 90; `shop-faults-16` 9.8, of checkouts 50. The lab's limits are 0 and 0.5. `shop-32` was not run so | Reported for two | [One lane of `pricing`, held through its call](shop-on-one-machine.md#why-buyers-are-lost) |
| `shop-stranded-16` on ten cores: under 6 | 1.0 to 5.5 in six runs, and 7.7; once 22.2 on another machine | **Missed** in two runs of eight | [Almost no slack](shop-misses-0.4.md) |
| `shop-many-lanes-16`, likewise | 2.3 to 10.8 | **Missed** in four runs of seven | [shop-misses-0.4](shop-misses-0.4.md) |
| `shop-silent-site-16`: under 1 | 0.76, 0.79, 0.86 on 32 cores; 61 to 73 on ten | Met on 32 cores, **missed** on the ten that its file asks for | [Ten cores cannot carry it](hard-cases-0.4.md) |
| `retry-storm-12`: under 50 | 48.5, 49.1, 49.6 | Met | [one-deadline](../decisions/one-deadline.md) |
| `chain-wake-12` on ten cores: under 1 | 3.7 | **Missed** | [Samples wait for each other](../decisions/waking-a-chain.md) |
| `shared-callee-8`: orders under 0.5; the crawl gets 85% of what is left | 0.05, 0.08, 0.10; it loses 70.9 where the floor is about 70, so it gets about 97% | Met | [one-deadline](../decisions/one-deadline.md) |
| Connection permits are shared (PA6) | Under 1 in five runs of six | **Missed** | [spaced-requests](../decisions/spaced-requests.md) |

### Browsers and a proxy's cost

| Target | Figure | Verdict | More, and what stands in the way |
|---|---|---|---|
| A crowd's CPU: 1.5 times nginx's, one handshake each | 1.27 to 1.47; 6,000 for 6,000 | Met | [crowds](../decisions/crowds.md) |
| 15,000 idle connections: all kept, under 40 KB | 23.5 KB | Met | [one-http2](../decisions/one-http2.md#numbers) |
| 3,000 handshakes in 2 s, 400 ms away: none cut off | None of 3,000 in three runs at 42f23c9c, with the buyers on the nodes' two cores | Met | [crowds](../decisions/crowds.md) |
| `browsers-16`: under 0.1 | Go 0; Node.js 0.045 | Met here, in one run each; **missed** in two earlier runs of six | [copies-on-machines-0.4](copies-on-machines-0.4.md#on-one-quiet-machine-of-32-cores), [cheap-browsers](../decisions/cheap-browsers.md) |
| A server's request: twice nginx's, paced and saturated | 1.66; 1.56 | Met | [one-processor](../decisions/one-processor.md) |
| A hop: 70 µs | 108 | **Missed** | [Waking threads](../decisions/one-processor.md#a-hop-and-a-large-answer-again) |
| A refusal: 1.5 times nginx's | 1.9 | **Missed** | [cheap-refusals](../decisions/cheap-refusals.md) |

### Copies and releases

| Target | Figure | Verdict | More, and what stands in the way |
|---|---|---|---|
| `burst-200`: ready in 1.3 times the bare copy, 90% whole in 1.5 | 1.7; 2.6, twice | **Missed** | [Starved machines' own speed](full-size-copies-0.4.md) |
| `small-sites-burst-24`: under 25 | 28.5, 29.2, 29.9 | **Missed** | [spares](../decisions/spares.md#on-one-machine-both-targets-are-missed) |
| `burst-16`: a third less than c03f4e22 | 8.1, 7.0, 6.4 for 12.0, 7.7, 7.1. On the first seed the three other policies lost 6.6 to 6.9 | **Missed** | [spares](../decisions/spares.md#on-one-machine-both-targets-are-missed) |
| `uneven-32`: a third of `random`'s loss | 0.71, 1.09 for 8.3, 12.4 | Met on eight cores; not run again on the four that it names | [copies-on-machines-0.4](copies-on-machines-0.4.md) |
| `one-show-16` in servers: a third of `full-only`'s | Node.js 0.51; Java 0.66, in one pair each | **Missed** | [lazy-servers](../decisions/lazy-servers.md) |
| `one-show-32`, likewise | Go 0.4; Node.js 0.5 to 1.2; Java 0.9 | **Missed** | [lazy-servers](../decisions/lazy-servers.md) |
| `reprice-16` in all three: under 0.1, in force in 10 s | Go 0, in 5.8 s; Node.js 0.21, in 13 s; Java 10.3, in over 18 s | Met in Go, in one run; **missed** in both servers | [quick-successors](../decisions/quick-successors.md) |
| `reprice-800`, likewise | 21.7, before the publish was made cheaper. The release, on 292 nodes: 0.52, in 9.4 s | **Missed** | [The publisher's two cores](full-size-copies-0.4.md), and [the release's runs](release-on-machines-0.4.md) |
| 800 idle nodes hold a publish in 20 s | 33.5 to 36 s. The release, on 292 nodes: 20 to 31 s | **Missed** | [full-size-copies-0.4](full-size-copies-0.4.md) |
