# Where the time goes: shop-200

Policy forktree, standby on, seed 75205; 200 nodes in 40 sites; 200 machines of 8 cores, 31 GB of memory. Figures cover the scored window, from 8 to 18 s, and times count from its start.

## The result and the limit

|  | Measured | The limit |
|---|---|---|
| Lost, of 3,155,765 requests | 4.93% | 0.202% |
| queue: the typical request; the slowest 1% | 14.8 ms; 174 ms | 2 ms |
| queue: the most instances | 772 | 300 |
| browse: the typical request; the slowest 1% | 38.3 ms; 198 ms | 25 ms |
| browse: the most instances | 404 | 1,250 |
| seatmap: the typical request; the slowest 1% | 25.5 ms; 153 ms | 12 ms |
| seatmap: the most instances | 1,092 | 600 |
| checkout: the typical request; the slowest 1% | 214 ms; 555 ms | 72 ms |
| checkout: the most instances | 602 | 270 |
| fraud: the most instances | 376 | 450 |

The limit supposes that no request waits or travels, and that an instance starts in no time. 0 requests are then more than the instances can serve: queue may have 812 instances at a concurrency of 1; browse may have 2575 instances at a concurrency of 1; seatmap may have 1275 instances at a concurrency of 1; checkout may have 612 instances at a concurrency of 8; fraud may have 950 instances at a concurrency of 1. 6,368 more reach dead or frozen nodes in the 100ms before a client leaves them. The limit leaves out the cores, of which the run left 29.6% idle.

## Phases

Buyers come at nine tenths of their highest rate from 3.2 s.

| Phase | Half of the nodes | 90% | The last | Of |
|---|---|---|---|---|
| queue: has a ready instance | at once | 0.80 s | 2.66 s | 164 nodes |
| queue: has its usual count for the peak | 2.79 s | 5.85 s | 6.59 s | 162 nodes |
| browse: has a ready instance | 0.48 s | 4.46 s | 9.77 s | 131 nodes |
| browse: has its usual count for the peak | 3.18 s | 5.49 s | 6.43 s | 122 nodes |
| seatmap: has a ready instance | at once | 0.06 s | 1.07 s | 77 nodes |
| seatmap: has its usual count for the peak | 4.18 s | 6.18 s | 6.48 s | 77 nodes |
| checkout: has a ready instance | at once | 6.68 s | 9.98 s | 112 nodes |
| checkout: has its usual count for the peak | 2.84 s | 5.79 s | 6.55 s | 100 nodes |
| fraud: has a ready instance | 0.32 s | 0.87 s | 9.81 s | 169 nodes |
| fraud: has its usual count for the peak | 0.63 s | 3.51 s | 6.26 s | 143 nodes |
| queue: one clone, from order to first answer | 30.9 ms | 92.1 ms | 368 ms | 938 clones |
| browse: one clone, from order to first answer | 88.5 ms | 408 ms | 1,523 ms | 372 clones |
| seatmap: one clone, from order to first answer | 44.1 ms | 131 ms | 505 ms | 1261 clones |
| checkout: one clone, from order to first answer | 472 ms | 1,221 ms | 4,886 ms | 597 clones |
| fraud: one clone, from order to first answer | 74.1 ms | 172 ms | 895 ms | 307 clones |

## Processor time

| All 1603 cores | Up to the 90%: 7.0 s | The whole window | For each request |
|---|---|---|---|
| Instances | 27.2% | 28.4% | 1445 µs |
| Nodes, with etcd | 23.5% | 21.2% | 1076 µs |
| The lab's generator and checker | 4.59% | 4.65% | 236 µs |
| The kernel, sending, and other programs | 12.8% | 12.4% | 632 µs |
| Waiting for the disk | 0.102% | 0.0955% | 5 µs |
| Withheld by the host | 3.63% | 3.58% | 182 µs |
| Idle: waiting for buyers, for other nodes, or in a handler's own wait | 28.1% | 29.6% | 1504 µs |

The kernel's work within a process's own calls counts with that process.

Nodes forwarded 48.1% of the requests that entered at them.

## The lost requests

| Why | Requests | Of the lost |
|---|---|---|
| answered late | 72,025 | 46.3% |
| overloaded | 63,527 | 40.8% |
| at a dead or frozen node | 9,864 | 6.34% |
| answered from replaced data | 9,300 | 5.97% |
| node_lost | 532 | 0.342% |
| overloaded in a call of pricing | 210 | 0.135% |
| overloaded in a call of rates | 71 | 0.0456% |
| sent late by the generator | 70 | 0.045% |
| node_lost in a call of pricing | 28 | 0.018% |
| overloaded in a call of fraud | 17 | 0.0109% |

They entered at 200 machines. 146 of those had 90% of them, and 59 had half.

They entered at 200 nodes. 146 of those had 90% of them.

Nodes by reason: waiting, 107; a fault, 28; starved, 11.

| Node | Of the lost | Why | Entered | Forwarded | Ran | CPU, s | Waited for a core, s | Withheld |
|---|---|---|---|---|---|---|---|---|
| s16-n2 on machine 42 | 1.17% | waiting: for buyers, rights or other nodes | 19,648 | 55.2% | 23,439 | 42.9 | 52.2 | 0.737% |
| s24-n1 on machine 44 | 1.15% | waiting: for buyers, rights or other nodes | 26,687 | 33.5% | 31,700 | 48.2 | 58.6 | 0.363% |
| s17-n2 on machine 73 | 1.12% | waiting: for buyers, rights or other nodes | 23,594 | 52.7% | 22,468 | 38.7 | 41.1 | 1.09% |
| s25-n0 on machine 74 | 1.09% | waiting: for buyers, rights or other nodes | 27,990 | 54.4% | 19,532 | 53.3 | 80.5 | 1.02% |
| s20-n2 on machine 141 | 1.09% | waiting: for buyers, rights or other nodes | 27,231 | 35.3% | 28,362 | 38.1 | 33.4 | 0.612% |
| s25-n1 on machine 75 | 1.07% | waiting: for buyers, rights or other nodes | 23,240 | 65.7% | 22,730 | 44.3 | 56.2 | 0.733% |
| s32-n0 on machine 45 | 1% | waiting: for buyers, rights or other nodes | 24,483 | 30.2% | 32,831 | 50.6 | 52.8 | 0.237% |
| s17-n1 on machine 72 | 1% | waiting: for buyers, rights or other nodes | 21,326 | 45.7% | 23,300 | 45.5 | 62.9 | 1.22% |
| s11-n3 on machine 118 | 0.976% | waiting: for buyers, rights or other nodes | 25,121 | 43.4% | 18,932 | 37.1 | 18.3 | 0.187% |
| s24-n0 on machine 43 | 0.956% | waiting: for buyers, rights or other nodes | 25,587 | 59.2% | 19,025 | 50.7 | 77.9 | 2.19% |
| The median node |  |  | 21,795 | 45% | 21,234 | 44.9 | 52.8 | 0.724% |

## Why the last were last

The slowest phase was "checkout: has a ready instance". This is its last tenth.

Nodes by reason: waiting, 12.

| Node | Done | Why | Entered | Forwarded | Ran | CPU, s | Waited for a core, s | Withheld |
|---|---|---|---|---|---|---|---|---|
| s3-n8 on machine 112 | 9.98 s | waiting: for buyers, rights or other nodes | 19,699 | 38.1% | 36,350 | 46.0 | 46.9 | 0.6% |
| s5-n4 on machine 150 | 9.31 s | waiting: for buyers, rights or other nodes | 15,669 | 60.1% | 12,270 | 39.8 | 78.1 | 9.9% |
| s4-n6 on machine 132 | 9.27 s | waiting: for buyers, rights or other nodes | 20,033 | 46.3% | 18,560 | 47.9 | 61.7 | 2.4% |
| s15-n2 on machine 191 | 8.53 s | waiting: for buyers, rights or other nodes | 13,255 | 51.9% | 9,682 | 41.8 | 61.9 | 4.26% |
| s1-n6 on machine 53 | 8.51 s | waiting: for buyers, rights or other nodes | 20,028 | 43% | 18,293 | 38.7 | 67.3 | 2.7% |
| s3-n2 on machine 106 | 8.44 s | waiting: for buyers, rights or other nodes | 19,984 | 49.1% | 18,698 | 38.1 | 46.0 | 6.06% |
| s2-n6 on machine 84 | 8.21 s | waiting: for buyers, rights or other nodes | 20,174 | 49.7% | 17,300 | 36.9 | 26.5 | 0.075% |
| s3-n4 on machine 108 | 7.88 s | waiting: for buyers, rights or other nodes | 20,149 | 48.9% | 22,153 | 35.9 | 25.2 | 0.05% |
| s1-n10 on machine 57 | 7.51 s | waiting: for buyers, rights or other nodes | 20,449 | 56.5% | 34,176 | 39.3 | 48.0 | 0.2% |
| s6-n4 on machine 169 | 7.13 s | waiting: for buyers, rights or other nodes | 18,225 | 42.3% | 22,687 | 40.8 | 39.1 | 6.11% |
| The median node |  |  | 21,795 | 45% | 21,234 | 44.9 | 52.8 | 0.724% |
