# Where the time goes: shop-32

Policy forktree, standby on, seed 81022; 32 nodes in 4 sites; 32 machines of 8 cores, 31 GB of memory. Figures cover the scored window, from 8 to 18 s, and times count from its start.

## The result and the limit

|  | Measured | The limit |
|---|---|---|
| Lost, of 252,907 requests | 0.94% | 0.526% |
| queue: the typical request; the slowest 1% | 10.5 ms; 107 ms | 2 ms |
| queue: the most instances | 56 | 24 |
| browse: the typical request; the slowest 1% | 36.1 ms; 147 ms | 25 ms |
| browse: the most instances | 41 | 100 |
| seatmap: the typical request; the slowest 1% | 27.7 ms; 138 ms | 12 ms |
| seatmap: the most instances | 87 | 48 |
| checkout: the typical request; the slowest 1% | 128 ms; 289 ms | 72 ms |
| checkout: the most instances | 49 | 22 |
| fraud: the most instances | 42 | 36 |

The limit supposes that no request waits or travels, and that an instance starts in no time. 0 requests are then more than the instances can serve: queue may have 65 instances at a concurrency of 1; browse may have 206 instances at a concurrency of 1; seatmap may have 102 instances at a concurrency of 1; checkout may have 49 instances at a concurrency of 8, on its 13 holders alone for the 0.52 s that a bare copy of 653 MB takes; fraud may have 76 instances at a concurrency of 1. 1,327 more reach dead or frozen nodes in the 100ms before a client leaves them. The limit leaves out the cores, of which the run left 50.3% idle.

## Phases

Buyers come at nine tenths of their highest rate from 3.2 s.

| Phase | Half of the nodes | 90% | The last | Of |
|---|---|---|---|---|
| queue: has a ready instance | at once | 1.10 s | 1.30 s | 15 nodes |
| queue: has its usual count for the peak | 3.14 s | 5.33 s | 6.48 s | 15 nodes |
| browse: has a ready instance | 0.60 s | 4.11 s | 5.30 s | 17 nodes |
| browse: has its usual count for the peak | 4.11 s | 5.49 s | 5.55 s | 15 nodes |
| seatmap: has a ready instance | at once | 0.56 s | 0.90 s | 10 nodes |
| seatmap: has its usual count for the peak | 4.17 s | 5.53 s | 6.35 s | 10 nodes |
| checkout: has the first byte of its copy | 0.87 s | 2.29 s | 2.29 s | 5 nodes |
| checkout: has the whole image | 3.54 s | 5.01 s | 5.01 s | 5 nodes |
| checkout: has a ready instance | 0.48 s | over 10 s | over 10 s | 18 nodes |
| checkout: has its usual count for the peak | 2.46 s | 4.57 s | 6.41 s | 15 nodes |
| fraud: has a ready instance | 0.55 s | 5.48 s | 8.15 s | 24 nodes |
| fraud: has its usual count for the peak | 0.79 s | 5.56 s | 5.82 s | 17 nodes |
| queue: one clone, from order to first answer | 18.5 ms | 68.6 ms | 109 ms | 65 clones |
| browse: one clone, from order to first answer | 68.6 ms | 134 ms | 189 ms | 39 clones |
| seatmap: one clone, from order to first answer | 36.9 ms | 133 ms | 242 ms | 105 clones |
| checkout: one clone, from order to first answer | 298 ms | 1,118 ms | 1,673 ms | 48 clones |
| fraud: one clone, from order to first answer | 42.9 ms | 126 ms | 780 ms | 28 clones |

## Processor time

| All 256 cores | Up to the 90%: 10.0 s | The whole window | For each request |
|---|---|---|---|
| Instances | 13.7% | 13.7% | 1387 µs |
| Nodes, with etcd | 11.6% | 11.6% | 1177 µs |
| The lab's generator and checker | 2.85% | 2.85% | 288 µs |
| The kernel, sending, and other programs | 7.12% | 7.12% | 720 µs |
| Waiting for the disk | 0.0891% | 0.0891% | 9 µs |
| Withheld by the host | 14.3% | 14.3% | 1444 µs |
| Idle: waiting for buyers, for other nodes, or in a handler's own wait | 50.3% | 50.3% | 5093 µs |

The kernel's work within a process's own calls counts with that process.

Nodes forwarded 58.2% of the requests that entered at them.

## The lost requests

| Why | Requests | Of the lost |
|---|---|---|
| at a dead or frozen node | 1,725 | 72.5% |
| answered late | 596 | 25.1% |
| node_lost | 39 | 1.64% |
| sent late by the generator | 12 | 0.505% |
| overloaded | 6 | 0.252% |

They entered at 32 machines. 15 of those had 90% of them, and 4 had half.

They entered at 32 nodes. 15 of those had 90% of them.

Nodes by reason: a fault, 8; starved, 4; waiting, 2; more work, 1.

| Node | Of the lost | Why | Entered | Forwarded | Ran | CPU, s | Waited for a core, s | Withheld |
|---|---|---|---|---|---|---|---|---|
| s0-n3 | 13.5% | a fault: kill at 5.0 s | 5,353 | 43.6% | 6,734 | 10.8 | 0.0 | 40.4% |
| s0-n4 | 12.8% | a fault: kill at 5.0 s | 7,439 | 78.3% | 3,345 | 14.4 | 0.0 | 20.8% |
| s0-n0 | 12.7% | a fault: kill at 5.0 s | 8,809 | 41.4% | 10,445 | 17.2 | 0.0 | 4.51% |
| s0-n5 | 12.4% | a fault: kill at 5.0 s | 11,041 | 47.6% | 7,461 | 18.4 | 0.0 | 1.38% |
| s0-n1 | 11.7% | a fault: kill at 5.0 s | 5,837 | 59.2% | 5,919 | 7.1 | 0.0 | 4.93% |
| s0-n6 | 6.9% | a fault: kill at 5.0 s | 5,497 | 84.9% | 4,262 | 7.4 | 0.0 | 0.75% |
| s0-n7 | 6.9% | a fault: kill at 5.0 s | 6,011 | 61.6% | 6,069 | 6.7 | 0.0 | 0.25% |
| s0-n2 | 2.4% | a fault: kill at 5.0 s | 1,440 | 70.1% | 4,293 | 6.3 | 0.0 | 49.6% |
| s3-n5 | 2.23% | starved: by its host | 4,805 | 87.5% | 1,832 | 21.9 | 45.0 | 47.3% |
| s1-n2 | 1.81% | more work | 12,542 | 41.4% | 20,718 | 34.8 | 36.1 | 9.47% |
| The median node |  |  | 10,593 | 60.5% | 11,103 | 21.9 | 13.4 | 8.64% |

## Why the last were last

The slowest phase was "checkout: has a ready instance". This is its last tenth.

Nodes by reason: starved, 1; waiting, 1.

| Node | Done | Why | Entered | Forwarded | Ran | CPU, s | Waited for a core, s | Withheld |
|---|---|---|---|---|---|---|---|---|
| s2-n6 | over 10 s | starved: by its neighbours | 8,407 | 48.5% | 14,713 | 25.9 | 28.4 | 12.3% |
| s3-n0 | over 10 s | waiting: for an image from s3-n6, and then for rights or buyers | 7,680 | 46% | 12,370 | 21.5 | 11.7 | 10.3% |
| The median node |  |  | 10,593 | 60.5% | 11,103 | 21.9 | 13.4 | 8.64% |
