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
