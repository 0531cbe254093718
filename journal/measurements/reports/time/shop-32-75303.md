# Where the time goes: shop-32

Policy forktree, standby on, seed 75303; 32 nodes in 4 sites; 32 machines of 8 cores, 31 GB of memory. Figures cover the scored window, from 8 to 18 s, and times count from its start.

## The result and the limit

|  | Measured | The limit |
|---|---|---|
| Lost, of 252,476 requests | 2.09% | 0.526% |
| queue: the typical request; the slowest 1% | 9.36 ms; 166 ms | 2 ms |
| queue: the most instances | 59 | 24 |
| browse: the typical request; the slowest 1% | 33.5 ms; 181 ms | 25 ms |
| browse: the most instances | 41 | 100 |
| seatmap: the typical request; the slowest 1% | 22 ms; 188 ms | 12 ms |
| seatmap: the most instances | 79 | 48 |
| checkout: the typical request; the slowest 1% | 161 ms; 378 ms | 72 ms |
| checkout: the most instances | 49 | 22 |
| fraud: the most instances | 43 | 36 |

The limit supposes that no request waits or travels, and that an instance starts in no time. 0 requests are then more than the instances can serve: queue may have 65 instances at a concurrency of 1; browse may have 206 instances at a concurrency of 1; seatmap may have 102 instances at a concurrency of 1; checkout may have 49 instances at a concurrency of 8, on its 7 holders alone for the 0.52 s that a bare copy of 653 MB takes; fraud may have 76 instances at a concurrency of 1. 1,327 more reach dead or frozen nodes in the 100ms before a client leaves them. The limit leaves out the cores, of which the run left 48.2% idle.

## Phases

Buyers come at nine tenths of their highest rate from 3.2 s.

| Phase | Half of the nodes | 90% | The last | Of |
|---|---|---|---|---|
| queue: has a ready instance | at once | 1.04 s | 1.48 s | 16 nodes |
| queue: has its usual count for the peak | 3.22 s | 6.24 s | 6.24 s | 16 nodes |
| browse: has a ready instance | 0.79 s | 2.37 s | 5.42 s | 18 nodes |
| browse: has its usual count for the peak | 3.71 s | 5.43 s | 5.51 s | 17 nodes |
| seatmap: has a ready instance | at once | 1.39 s | 5.95 s | 11 nodes |
| seatmap: has its usual count for the peak | 3.93 s | 5.95 s | 6.07 s | 11 nodes |
| checkout: has the first byte of its copy | 1.50 s | 5.84 s | 5.84 s | 9 nodes |
| checkout: has the whole image | 8.27 s | over 10 s | over 10 s | 9 nodes |
| checkout: has a ready instance | 8.73 s | over 10 s | over 10 s | 17 nodes |
| checkout: has its usual count for the peak | 2.78 s | 3.89 s | 3.89 s | 8 nodes |
| fraud: has a ready instance | 0.49 s | 3.39 s | 5.71 s | 25 nodes |
| fraud: has its usual count for the peak | 0.49 s | 5.65 s | 5.75 s | 20 nodes |
| queue: one clone, from order to first answer | 15.7 ms | 54.2 ms | 101 ms | 80 clones |
| browse: one clone, from order to first answer | 50.9 ms | 108 ms | 240 ms | 42 clones |
| seatmap: one clone, from order to first answer | 22.7 ms | 75.3 ms | 543 ms | 126 clones |
| checkout: one clone, from order to first answer | 402 ms | 1,047 ms | 1,524 ms | 46 clones |
| fraud: one clone, from order to first answer | 58.8 ms | 171 ms | 327 ms | 26 clones |

## Processor time

| All 256 cores | Up to the 90%: 10.0 s | The whole window | For each request |
|---|---|---|---|
| Instances | 14.2% | 14.2% | 1436 µs |
| Nodes, with etcd | 19.6% | 19.6% | 1985 µs |
| The lab's generator and checker | 3.23% | 3.23% | 327 µs |
| The kernel, sending, and other programs | 11.6% | 11.6% | 1175 µs |
| Waiting for the disk | 0.0926% | 0.0926% | 9 µs |
| Withheld by the host | 3.09% | 3.09% | 313 µs |
| Idle: waiting for buyers, for other nodes, or in a handler's own wait | 48.2% | 48.2% | 4890 µs |

The kernel's work within a process's own calls counts with that process.

Nodes forwarded 56.5% of the requests that entered at them.

## The lost requests

| Why | Requests | Of the lost |
|---|---|---|
| answered late | 2,545 | 48.3% |
| at a dead or frozen node | 1,693 | 32.1% |
| overloaded | 808 | 15.3% |
| sent late by the generator | 95 | 1.8% |
| node_lost | 88 | 1.67% |
| answered from replaced data | 39 | 0.74% |

They entered at 32 machines. 25 of those had 90% of them, and 12 had half.

They entered at 32 nodes. 25 of those had 90% of them.

Nodes by reason: waiting, 12; a fault, 8; starved, 4; more work, 1.

| Node | Of the lost | Why | Entered | Forwarded | Ran | CPU, s | Waited for a core, s | Withheld |
|---|---|---|---|---|---|---|---|---|
| s0-n2 on machine 8 | 4.92% | a fault: kill at 5.0 s | 5,011 | 76.4% | 6,535 | 17.6 | 0.0 | 0.05% |
| s0-n6 on machine 12 | 4.8% | a fault: kill at 5.0 s | 4,827 | 65.4% | 3,984 | 22.4 | 0.0 | 0.713% |
| s0-n3 on machine 9 | 4.75% | a fault: kill at 5.0 s | 8,270 | 36.8% | 6,540 | 12.4 | 0.0 | 0.463% |
| s0-n4 on machine 10 | 4.48% | a fault: kill at 5.0 s | 4,955 | 85.4% | 2,408 | 14.8 | 0.0 | 0.513% |
| s0-n1 on machine 1 | 4.38% | a fault: kill at 5.0 s | 5,349 | 58.3% | 6,711 | 18.8 | 0.0 | 0.526% |
| s0-n5 on machine 11 | 4.37% | a fault: kill at 5.0 s | 4,962 | 40.7% | 7,907 | 6.6 | 0.0 | 0.35% |
| s3-n2 on machine 26 | 4.37% | starved: by its neighbours | 6,449 | 80.8% | 4,894 | 40.8 | 41.4 | 0.225% |
| s0-n0 on machine 0 | 4.29% | a fault: kill at 5.0 s | 10,121 | 46.8% | 7,339 | 13.7 | 0.0 | 0.263% |
| s0-n7 on machine 13 | 3.93% | a fault: kill at 5.0 s | 4,861 | 78.4% | 5,124 | 13.8 | 0.0 | 0.025% |
| s1-n0 on machine 2 | 3.78% | waiting: for an image from s1-n4, and then for rights or buyers | 13,368 | 65.8% | 14,961 | 35.0 | 17.4 | 0.288% |
| The median node |  |  | 8,573 | 75.5% | 10,814 | 30.8 | 20.0 | 0.325% |

## Why the last were last

The slowest phase was "checkout: has the whole image". This is its last tenth.

Nodes by reason: waiting, 1.

| Node | Done | Why | Entered | Forwarded | Ran | CPU, s | Waited for a core, s | Withheld |
|---|---|---|---|---|---|---|---|---|
| s3-n5 on machine 29 | over 10 s | waiting: for an image from s3-n3, and then for rights or buyers | 7,610 | 88.4% | 3,001 | 29.3 | 20.0 | 0.175% |
| The median node |  |  | 8,573 | 75.5% | 10,814 | 30.8 | 20.0 | 0.325% |
