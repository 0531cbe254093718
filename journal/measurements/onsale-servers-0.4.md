# The on-sale in Node.js and Java, for 0.4

With the default concurrency, both absorb the sale and lose nothing. At one request at a time Java meets its target, and **Node.js misses it**.
One of three runs of `step-16` in Go lost 3.4%. No answer was wrong, and no promise was broken.

c03f4e22 and 65ad4651 ran in turn, for three rounds, on a quiet virtual machine of 32 cores (AMD EPYC, Node.js 20.20.2, OpenJDK 17.0.15, CRIU 3.17.1).
There was no warm-up run, and every run is listed.

```sh
forktree-lab bench scenarios/onsale-16.yaml --standby on --seed SEED [--runtime node|java] [--concurrency default]
forktree-lab bench scenarios/hard/step-16.yaml --standby on --seed SEED
```

## Every run

The scenario is `onsale-16` at a concurrency of 1, unless the row says otherwise. CPU for a request is nodes + instances + lab + other.
A deploy lasts from the lab's line "deploying" to its next line.

| Commit | Run | Seed | Valid | Lost, % | p50, ms | p99, ms | Wrong | Cost ratio | Host CPU, % | CPU for a request, µs | Deploy, s | Wall, s |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| c03f4e22 | Node.js | 72101 | yes | 16.862 | 128.1 | 203.9 | 0 | 2.19 | 82 | | 60.3 | 132 |
| | | 72102 | yes | 25.202 | 124.9 | 217.0 | 0 | 2.40 | 81 | | 50.4 | 114 |
| | | 72103 | **no**† | 23.834 | 130.3 | 239.6 | 0 | 2.38 | 80 | | 50.0 | 113 |
| 65ad4651 | Node.js | 72101 | yes | **1.168** | 7.3 | 167.9 | 0 | 1.85 | 67 | 414 + 826 + 81 + 22 | 23.4 | 85 |
| | | 72102 | yes | **0.294** | 5.7 | 157.2 | 0 | 1.81 | 65 | 403 + 824 + 81 + 46 | 23.9 | 86 |
| | | 72103 | yes | 0.024 | 5.6 | 106.0 | 0 | 1.79 | 66 | 401 + 820 + 81 + 42 | 21.2 | 82 |
| 65ad4651 | Node.js, default | 72101 | yes | 0 | 4.7 | 40.0 | 0 | 0.63 | 41 | 346 + 408 + 75 + 10 | 17.9 | 80 |
| | | 72102 | yes | 0 | 4.4 | 10.0 | 0 | 0.60 | 34 | 305 + 339 + 68 + 46 | 18.8 | 82 |
| | | 72103 | yes | 0 | 4.4 | 9.8 | 0 | 0.60 | 33 | 302 + 331 + 68 + 48 | 17.0 | 77 |
| c03f4e22 | Java | 72101 | yes | 40.306 | 141.4 | 210.9 | 0 | 2.50 | 86 | | 72.8 | 144 |
| | | 72102 | yes | 34.551 | 137.5 | 211.5 | 0 | 2.71 | 83 | | 76.3 | 147 |
| | | 72103 | yes | 22.921 | 134.9 | 206.4 | 0 | 2.34 | 83 | | 72.4 | 142 |
| 65ad4651 | Java | 72101 | yes | 0.011 | 4.3 | 126.3 | 0 | 1.83 | 55 | 401 + 632 + 83 + 82 | 23.0 | 91 |
| | | 72102 | yes | 0 | 4.5 | 86.4 | 0 | 1.84 | 58 | 413 + 663 + 85 + 58 | 23.0 | 88 |
| | | 72103 | yes | 0 | 4.1 | 16.0 | 0 | 1.67 | 54 | 386 + 612 + 81 + 105 | 22.8 | 88 |
| 65ad4651 | Java, default | 72101 | yes | 0 | 4.1 | 9.1 | 0 | 0.60 | 47 | 406 + 488 + 77 + 56 | 17.5 | 84 |
| | | 72102 | yes | 0 | 4.2 | 8.1 | 0 | 0.58 | 48 | 410 + 465 + 75 + 45 | 17.4 | 83 |
| | | 72103 | yes | 0 | 4.0 | 7.8 | 0 | 0.58 | 42 | 344 + 432 + 72 + 70 | 16.7 | 82 |
| 65ad4651 | Go | 72101 | yes | 0 | 3.9 | 10.0 | 0 | 1.33 | 31 | 237 + 357 + 71 + 48 | 6.4 | 57 |
| | | 72102 | yes | 0 | 3.7 | 9.7 | 0 | 1.37 | 29 | 218 + 323 + 67 + 48 | 6.4 | 56 |
| | | 72103 | yes | 0 | 3.9 | 10.0 | 0 | 1.33 | 31 | 238 + 353 + 70 + 53 | 5.8 | 55 |
| 65ad4651 | Go, `step-16` | 72101 | yes | **3.397** | 11.6 | 173.0 | 0 | 2.51 | 86 | 309 + 2,568 + 106 + 0 | 6.8 | 65 |
| | | 72102 | yes | 0 | 6.6 | 66.3 | 0 | 2.10 | 80 | 266 + 2,475 + 100 + 48 | 7.2 | 57 |
| | | 72103 | yes | 0 | 7.6 | 61.3 | 0 | 2.23 | 81 | 283 + 2,514 + 104 + 43 | 5.6 | 56 |

† The load generator fell 115 ms behind at p99, and may fall 25. It is the only run that exited with 1.

At 65ad4651 every request lost in Node.js and Java was refused, and none was late. The bad run of `step-16` refused 2,820 and answered 198 late.
Its instances take about 2,500 µs for a request, of which the scenario asks for 1,000 as computing, and its cores are 80 to 86% busy.

| Seconds that the machine's cores waited for their host's | 72101 | 72102 | 72103 |
|---|---|---|---|
| c03f4e22, two runs | 16.2 in 276 s | 34.3 in 261 s | 35.0 in 255 s |
| 65ad4651, six runs | 39.6 in 463 s | 21.7 in 454 s | 12.6 in 442 s |

Both of 65ad4651's worst losses came in its round with the longest wait. The wait is not known for each run, so that does not show a cause.

## Where the time goes

From `time.md` at 65ad4651. The three runs were chosen beforehand, and Node.js's at 1 turned out to be its best. Times count from the start of the scored window.
Buyers reach nine tenths of their highest rate at 2.7 s. Phases are for half, 90% and the last.

| | Node.js at 1, 72103 | Java at 1, 72101 | Node.js, default, 72102 |
|---|---|---|---|
| Lost; the limit is 0 | 37 of 154,102 | 17 of 154,071 | 0 of 154,547 |
| p50 and p99; the limit is 3 ms | 5.63 and 106 ms | 4.27 and 126 ms | 4.4 and 10 ms |
| The most instances, and the limit | 96 and 54 | 96 and 54 | 30 and 7 |
| A node has a ready instance | at once, 0.42, 0.55 s | at once, 0.51, 0.55 s | 0.92, 1.33, 2.95 s (13 nodes) |
| It has its usual count for the peak | 3.21, 3.66, 3.83 s | 3.04, 4.09, 4.16 s | 0.92, 2.62, 2.95 s (12 nodes) |
| A clone, from order to first answer | 34.6, 153, 310 ms (91 clones) | 99.6, 370, 525 ms (97) | 19.8, 26.7, 28.1 ms (18) |
| Processor time: instances | 39.4%, 820 µs | 30.4%, 632 µs | 16.4%, 339 µs |
| Nodes, with etcd | 19.3%, 401 µs | 19.3%, 401 µs | 14.8%, 305 µs |
| The lab | 3.91% | 3.99% | 3.3% |
| The kernel and other programs | 2.02% | 3.93% | 2.21% |
| Withheld by the host | 2.35% | 0.41% | 0.09% |
| Idle | 33% | 42% | 63.2% |
| Requests forwarded | 4.9% | 4.16% | 20.5% |
| Why they were lost | all overloaded | all overloaded | |
| Where they entered | 3 nodes. 65% at s0-n0 (more work: planner, etcd leader), 32% at s0-n3 (more work: lead planner) | 7 nodes. 29% at s0-n3 (more work: lead planner), 29% at s2-n3 (waiting) | |

## Met and missed

| Target | Node.js | Java |
|---|---|---|
| At 1: median under 0.1% lost, worst under 1% | **Both missed:** 0.29 and 1.17% | Met: 0 and 0.011% |
| With the default: none lost, p99 under 50 ms | Met: 9.8 to 40 ms | Met: 7.8 to 9.1 ms |
| The aim of 15 ms for that | Missed in one run of three | Met |
| A deploy in half of c03f4e22's time, by medians at 1 | No target: 0.46 times | Met: 0.32 times. The aim of a fifth is missed |

`step-16` in Go must lose under 0.5%. Two runs lost nothing, and **one missed** with 3.4%.

These are three seeds, where the targets ask for five. Not measured here: `step-16` in Node.js and Java, `waves-12`, a start's CPU, and the policies `prestarted` and `replicas`.

## After the fix of Node.js's contexts

cec62faa gives each request in Node.js an asynchronous context of its own. On another idle machine of 32 cores, Node.js at 1 then lost 0 and 0% (seeds 75101 and 75102), with a
p99 of 30 and 15 ms, and 325 + 733 µs for a request in nodes and instances. That machine is the quicker, so this does not undo the miss above. Java's
[first runs on a fresh machine](../decisions/receipts.md) lost 1.3 to 13.3%; here Node.js always ran before it.

## With a cushion, and a larger young generation

Three quiet machines of 32 cores, one for each build, so **these are not in turn.** A is 04995846. B adds the [cushion](../decisions/fresh-machines.md) and [Go's masks](../decisions/go-jumps.md#masks) (4eddf801), and C the young generation (814472f0).
Every run is listed. Those marked ‡ ran under `perf`.

| Run | Build | Seed | Lost, % | p99, ms | Cost ratio | Instances' µs for a request | Withheld by the host, % |
|---|---|---|---|---|---|---|---|
| Java at 1, the machine's first | A | 901‡ | **0.16** | 169 | 1.85 | 844 | 2.2 |
| | B | 911‡ | 0 | 25 | 1.71 | 706 | 0.3 |
| | C | 921‡ | 0 | 40 | 1.78 | 685 | 0.1 |
| Java at 1, its second | A | 902‡ | 0 | 76 | 1.89 | 702 | 11 |
| Node.js at 1 | A | 903‡ | **4.5** | 186 | 1.93 | 841 | 12 |
| | B | 903‡, 913 | 0, 0 | 71, 63 | 1.79, 1.73 | 836, 843 | 5.5, 0.7 |
| | C | 903‡, 923, 924 | 0, 0, 0 | 100, 33, 40 | 1.79, 1.77, 1.78 | 848, 767, 788 | 3.6, 0.1, 0.4 |
| `step-16` in Go | A | 904‡ | **13.2** | 222 | 2.94 | 2,592 | 11 |
| | B | 904‡, 914 | 0, 0 | 44, 43 | 1.99, 1.77 | 2,148, 2,195 | 1.0, 0.7 |
| | C | 925 | 0.09 | 116 | 1.77 | 2,121 | 2.0 |
| `step-16` in Node.js, default | A | 905‡ | 0 | 78 | 1.48 | 1,729 | 2.7 |
| `step-16` in Java, default | A | 906‡ | 0 | 81 | 1.15 | 1,815 | 6.1 |

**A's two bad runs came while the host withheld over a tenth of the cores, and no later run met such a host.** So the table does not show that B or C would survive one.
Node.js then lost on the plateau with 28% of the cores idle: its 96 lanes were full, since every hand-over waited for a core that the host had taken.

**V8 shrank each clone's young generation to 1 MB,** having found it idle, and never grew it back. A clone then collected 63 times in 2,000 requests, for 2 to 5 ms each, with its lane held.
The preloaded library now sets a least size. At 8 MB there were 5 collections, and a clone held 26 MB more, so it is 4. In the sale the collector's main function fell from 5.5 s of CPU to 1.4.

At first that floor came out of the dirty budget. A clone that moved large bodies peaked at 45 to 48 MB, against 34 to 40 without it, and was replaced on a node with no memory to spare.
So 12 MB are now set aside for it, unless the trial clone used more, and there is no floor under a `memory_limit_mb` of 256.

## Servers that we have not tuned for

One clone beside the same server, warm, behind nginx with kept connections. Each has six quiet cores, with `wrk`. The build is C. Figures are two runs of 3 s in turn, and CPU is that of all six cores.

| | One connection: p50, µs | | Eight: requests a second | | CPU, µs | |
|---|---|---|---|---|---|---|
| | nginx | forktree | nginx | forktree | nginx | forktree |
| Next.js 16, a page | 661, 685 | 770, 722 | 1,533, 1,708 | 1,634, 1,736 | 848, 751 | 898, 850 |
| Tomcat 10, a JSP | 199, 190 | 314, 258 | 18,776, 24,795 | 14,859, 15,693 | 162, 124 | 266, 264 |
| the same, `FORKTREE_KEEP_ALIVE: on` | | 291, 293 | | 16,085, 15,970 | | 246, 258 |
| Django, three workers | 561, 671 | 860, 1,000 | 6,331, 5,493 | 4,024, 3,375 | 646, 748 | 986, 1,234 |
| Rails 6.1 under Puma | 890, 920 | 1,810, 2,980 | 869, 774 | 592, 433 | 1,449, 1,652 | 2,394, 3,240 |

**Rails has the worst gap, and it is not fixed.** Puma sends no receipts, so each request has its own connection. On busy cores, nginx with such connections took 1.3 to 3.5 ms where forktree took 1.8 to 3.3, and kept ones 1.0 to 1.3.
A kept connection stays with one of Puma's threads, and new ones go round all five, which we guess is the cost. But that thread then waits up to 200 ms for it, while others queue: with eight connections nginx's p99 was 57 and 62 ms, and ours 33 and 43.
Receipts for Puma would have to avoid that wait. With one thread forktree still answered only 500 to 570 a second, against 750 to 960 for nginx with new connections, on the same busy cores.
We found no second cause in the clone: it makes 7% more objects for a request than behind nginx, collects as often, and takes next to no page faults.
