# Servers in the on-sale, with kept connections and rehearsed warm-ups

See [kept connections](../decisions/kept-connections.md) and [compiled code](../decisions/keeping-compiled-code.md). **Each figure is one run.** All scenarios had `--standby on`, were valid, and kept every promise.

## Full size

A 32-vCPU EPYC machine that ran nothing else. These runs came before cheap starts, spares, sizing by CPU time and short turns.

| | Lost, % | Cost | Order to first answer, ms | CPU seconds: instances, nodes |
|---|---|---|---|---|
| `onsale-16`, Node.js, concurrency 1 (the host withheld 41 s of CPU) | 16.9 | 2.31 | 142 | 114, 65 |
| `onsale-16`, Java, concurrency 8 | 5.3 | 1.61 | 696 | 148, 71 |
| the same without the trap limits | 6.6 | 1.35 | 642 | 128, 66 |
| `payments-16`, Node.js | 2.3 | 2.52 | 68 | 138, 61 |
| `payments-16`, Java, without the trap limits | 72.1 | 9.25 | 1,805 | 198, 68 |

Java at 8 and Node.js with payments lost only while clones were starting. Node.js at 1 lost in every second of the peak, with all 96 instances and a third of the cores idle.
Java at 1 had not ended after 170 s, of which its warm-up needs 70, and was cut off.

## A third of the size

Six nodes and a quota of 33, on twelve quiet cores of a faster EPYC, with cheap starts, spares and sizing by CPU time. Small runs have flattered servers before.

| | Lost, % | Cost | p99, ms |
|---|---|---|---|
| The on-sale, Node.js, concurrency 1, without short turns | 0.21 | 1.79 | 122 |
| the same with them | 0 | 1.71 | 72 |
| The on-sale, Java, concurrency 1, with a heap of 150 MB | 0 | 1.80 | 96 |
| The on-sale, Java, concurrency 8 | 0 | 0.66 | 10 |
| Payments, Java | 0 | 1.50 | 137 |

## Other servers

One request at a time, with a gateway's headers but no gateway, on 20 busy cores. The servers of `test/images` ran from folders. The server's CPU is in µs a request.

| | A clone's first second | The clone after 7 s | A plain process's first second | That after 21 s |
|---|---|---|---|---|
| Next.js, a rendered page | 2,039 | 1,275 | 4,522 | 1,314 |
| Tomcat, a JSP | 279 | 115 | 2,277 | 151 |
| An Express shop's order, with a quote as its sample | 16,124 | 6,543 | 14,571 | 7,930 |
| the same with an order as its sample, and `repeat_samples` | 7,731 | 5,139 | | |
| Django, in requests a second | 488 | 539 | 553 | 531 |

The worst is a sample that leaves out the order's own path: that clone is no better than a cold process. The shop also skips tracing for samples, which no warm-up can make up for.

A Java checkout with a heap of 6,000 MB deployed, and its clone served. Its checkpoint took 106 s on the busy machine, which is near the default `warmup_timeout`.

## Full size, with all the changes

A 32-vCPU EPYC machine, at cb741c48 and 94448946, with seeds from 9201. Each node of the bench had its own session in the kernel's scheduler, [which c10dbb62's lacked](../decisions/cores.md).
No older version ran in turn. "Waited" is the seconds that the machine's processors waited for the host's.

| | Lost, % | p50 / p99, ms | Cost | Order to first answer, ms | Instances | µs an answer: nodes, instances | Waited |
|---|---|---|---|---|---|---|---|
| `onsale-16`, Node.js, concurrency 1 | 3.28 | 18 / 194 | 1.90 | 32 | 96 | 485, 857 | 10 |
| again | 8.86 | 111 / 208 | 2.05 | 52 | 96 | 521, 937 | 28 |
| Node.js, 8 | 0 | 4.5 / 9.4 | 0.60 | 21 | 30 | 381, 345 | 4 |
| again | 0 | 4.6 / 11.3 | 0.61 | 20 | 30 | 393, 368 | 2 |
| Java, 1 | 8.55 | 106 / 206 | 2.07 | 353 | 96 | 478, 929 | 30 |
| Java, 8 | 0 | 4.1 / 7.7 | 0.58 | 64 | 28 | 407, 453 | 2 |
| Go, 1 | 0 | 4.0 / 10.1 | 1.36 | 9 | 75 | 261, 403 | 3 |
| Go with orders, 8 | 0 | 3.9 / 69 | 0.29 | 33 | 25 | 434, 412 | 7 |
| again | 0 | 4.0 / 9.2 | 0.23 | 17 | 13 | 459, 375 | 5 |
| `payments-16`, Go | 0 | 62 / 125 | 1.35 | 9 | 49 | 510, 616 | 2 |
| Node.js | 0.002 | 69 / 142 | 1.45 | 50 | 56 | 595, 1,009 | 17 |
| Java | 2.45 | 95 / 220 | 1.49 | 188 | 52 | 654, 1,512 | 19 |

An answer costs a server over twice as much CPU in 96 instances as in 30. That gap is the next thing to profile.
