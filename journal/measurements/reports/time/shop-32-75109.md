# Where the time goes: shop-32

Policy forktree, standby on, seed 75109; 32 nodes in 4 sites; 32 machines of 8 cores, 31 GB of memory. Figures cover the scored window, from 8 to 18 s, and times count from its start.

## The result and the limit

|  | Measured | The limit |
|---|---|---|
| Lost, of 251,297 requests | 2.34% | 0.526% |
| queue: the typical request; the slowest 1% | 8.22 ms; 164 ms | 2 ms |
| queue: the most instances | 51 | 24 |
| browse: the typical request; the slowest 1% | 34.5 ms; 196 ms | 25 ms |
| browse: the most instances | 40 | 100 |
| seatmap: the typical request; the slowest 1% | 20.3 ms; 169 ms | 12 ms |
| seatmap: the most instances | 82 | 48 |
| checkout: the typical request; the slowest 1% | 153 ms; 355 ms | 72 ms |
| checkout: the most instances | 49 | 22 |
| fraud: the most instances | 40 | 36 |

The limit supposes that no request waits or travels, and that an instance starts in no time. 0 requests are then more than the instances can serve: queue may have 65 instances at a concurrency of 1; browse may have 206 instances at a concurrency of 1; seatmap may have 102 instances at a concurrency of 1; checkout may have 49 instances at a concurrency of 8; fraud may have 76 instances at a concurrency of 1. 1,327 more reach dead or frozen nodes in the 100ms before a client leaves them. The limit leaves out the cores, of which the run left 59.5% idle.

## Phases

Buyers come at nine tenths of their highest rate from 3.2 s.

| Phase | Half of the nodes | 90% | The last | Of |
|---|---|---|---|---|
| queue: has a ready instance | at once | 1.25 s | 2.05 s | 16 nodes |
| queue: has its usual count for the peak | 3.13 s | 6.03 s | 6.53 s | 16 nodes |
| browse: has a ready instance | 0.66 s | 2.15 s | 5.50 s | 14 nodes |
| browse: has its usual count for the peak | 2.42 s | 5.56 s | 5.97 s | 14 nodes |
| seatmap: has a ready instance | at once | 1.05 s | 1.21 s | 12 nodes |
| seatmap: has its usual count for the peak | 4.43 s | 5.41 s | 5.53 s | 12 nodes |
| checkout: has a ready instance | at once | at once | at once | 7 nodes |
| checkout: has its usual count for the peak | 2.69 s | 4.55 s | 4.55 s | 7 nodes |
| fraud: has a ready instance | 1.15 s | 5.60 s | 5.87 s | 15 nodes |
| fraud: has its usual count for the peak | 2.70 s | 5.60 s | 5.87 s | 14 nodes |
| queue: one clone, from order to first answer | 14.9 ms | 50.8 ms | 141 ms | 134 clones |
| browse: one clone, from order to first answer | 71.3 ms | 236 ms | 575 ms | 32 clones |
| seatmap: one clone, from order to first answer | 21.7 ms | 52.2 ms | 138 ms | 271 clones |
| checkout: one clone, from order to first answer | 235 ms | 484 ms | 906 ms | 43 clones |
| fraud: one clone, from order to first answer | 60.3 ms | 117 ms | 287 ms | 41 clones |

## Processor time

| All 256 cores | Up to the 90%: 6.5 s | The whole window | For each request |
|---|---|---|---|
| Instances | 16% | 16.7% | 1703 µs |
| Nodes, with etcd | 10.3% | 9.79% | 997 µs |
| The lab's generator and checker | 3.24% | 3.3% | 336 µs |
| The kernel, sending, and other programs | 6.75% | 7.31% | 745 µs |
| Waiting for the disk | 0.0715% | 0.0516% | 5 µs |
| Withheld by the host | 3.51% | 3.38% | 344 µs |
| Idle: waiting for buyers, for other nodes, or in a handler's own wait | 60.1% | 59.5% | 6057 µs |

The kernel's work within a process's own calls counts with that process.

Nodes forwarded 72.7% of the requests that entered at them.

## The lost requests

| Why | Requests | Of the lost |
|---|---|---|
| at a dead or frozen node | 2,806 | 47.7% |
| answered late | 1,616 | 27.5% |
| overloaded | 1,404 | 23.9% |
| sent late by the generator | 26 | 0.442% |
| node_lost | 20 | 0.34% |
| node_lost in a call of rates | 8 | 0.136% |
| node_lost in a call of pricing | 2 | 0.034% |

They entered at 32 machines. 25 of those had 90% of them, and 8 had half.

They entered at 32 nodes. 25 of those had 90% of them.

Nodes by reason: waiting, 12; a fault, 8; starved, 4; more work, 1.

| Node | Of the lost | Why | Entered | Forwarded | Ran | CPU, s | Waited for a core, s | Withheld |
|---|---|---|---|---|---|---|---|---|
| s0-n2 on machine 8 | 11.1% | a fault: kill at 5.0 s | 6,043 | 87.3% | 5,119 | 8.7 | 0.0 | 0.025% |
| s0-n1 on machine 1 | 8.67% | a fault: kill at 5.0 s | 5,564 | 50.7% | 7,700 | 14.5 | 0.0 | 16% |
| s0-n3 on machine 9 | 6.8% | a fault: kill at 5.0 s | 4,869 | 53.3% | 6,860 | 6.9 | 0.0 | 0.1% |
| s0-n0 on machine 0 | 6.29% | a fault: kill at 5.0 s | 9,069 | 71.1% | 6,732 | 19.9 | 0.0 | 0.05% |
| s0-n7 on machine 13 | 5.64% | a fault: kill at 5.0 s | 5,564 | 76.5% | 3,810 | 14.2 | 0.0 | 0.576% |
| s0-n4 on machine 10 | 5.63% | a fault: kill at 5.0 s | 8,859 | 72.7% | 7,157 | 21.1 | 0.0 | 0.15% |
| s1-n4 on machine 16 | 4.95% | more work | 14,848 | 73.8% | 10,495 | 43.3 | 40.2 | 4.29% |
| s1-n1 on machine 3 | 3.25% | waiting: for buyers, rights or other nodes | 12,256 | 58.6% | 15,127 | 17.5 | 0.9 | 0.225% |
| s1-n2 on machine 14 | 3.25% | waiting: for buyers, rights or other nodes | 12,609 | 80.3% | 15,549 | 22.0 | 1.2 | 0.288% |
| s0-n5 on machine 11 | 2.89% | a fault: kill at 5.0 s | 4,824 | 86.9% | 4,238 | 8.7 | 0.0 | 0.125% |
| The median node |  |  | 10,195 | 64.2% | 10,820 | 22.0 | 3.0 | 1.05% |

## Why the last were last

The slowest phase was "queue: has its usual count for the peak". This is its last tenth.

Nodes by reason: waiting, 2.

| Node | Done | Why | Entered | Forwarded | Ran | CPU, s | Waited for a core, s | Withheld |
|---|---|---|---|---|---|---|---|---|
| s3-n1 on machine 7 | 6.53 s | waiting: for buyers, rights or other nodes | 6,997 | 33.2% | 13,005 | 15.4 | 0.4 | 0.0626% |
| s1-n5 on machine 17 | 6.03 s | waiting: for buyers, rights or other nodes | 10,709 | 52.9% | 19,715 | 16.3 | 0.6 | 0.0875% |
| The median node |  |  | 10,195 | 64.2% | 10,820 | 22.0 | 3.0 | 1.05% |
