# Where the time goes: site-lost-800

Policy forktree, standby on, seed 81021; 128 nodes in 17 sites; 128 parts of 32 machines, each of 2 cores, 31 GB of memory. Figures cover the scored window, from 2 to 12 s, and times count from its start.

## The result and the limit

|  | Measured | The limit |
|---|---|---|
| Lost, of 1,233,510 requests | 0.373% | 0.264% |
| checkout: the typical request; the slowest 1% | 8.44 ms; 112 ms | 3 ms |
| checkout: the most instances | 624 | 432 |

The limit supposes that no request waits or travels, and that an instance starts in no time. 0 requests are then more than the instances can serve: checkout may have 640 instances at a concurrency of 1. 3,253 more reach dead or frozen nodes in the 100ms before a client leaves them. The limit leaves out the cores, of which the run left 49.7% idle.

## Phases

Buyers come at nine tenths of their highest rate from 2.7 s.

| Phase | Half of the nodes | 90% | The last | Of |
|---|---|---|---|---|
| checkout: has a ready instance | 0.20 s | 0.50 s | 0.77 s | 128 nodes |
| checkout: has its usual count for the peak | 2.87 s | 5.24 s | 6.24 s | 128 nodes |
| checkout: one clone, from order to first answer | 13 ms | 37.7 ms | 207 ms | 823 clones |

## Processor time

| All 256 cores | Up to the 90%: 5.5 s | The whole window | For each request |
|---|---|---|---|
| Instances | 16.2% | 17.3% | 359 µs |
| Nodes, with etcd | 10.4% | 11.2% | 233 µs |
| The lab's generator and checker | 7.48% | 7.83% | 162 µs |
| The kernel, sending, and other programs | 1.64% | 3.79% | 79 µs |
| Waiting for the disk | 0.00426% | 0.0043% | 0 µs |
| Withheld by the host | 9.44% | 10.1% | 210 µs |
| Idle: waiting for buyers, for other nodes, or in a handler's own wait | 54.9% | 49.7% | 1032 µs |

The kernel's work within a process's own calls counts with that process.

Nodes forwarded 7.55% of the requests that entered at them.

## The lost requests

| Why | Requests | Of the lost |
|---|---|---|
| at a dead or frozen node | 2,623 | 57% |
| overloaded | 1,475 | 32.1% |
| answered late | 490 | 10.7% |
| sent late by the generator | 11 | 0.239% |

They entered at 16 machines. 6 of those had 90% of them, and 2 had half.

They entered at 42 nodes. 22 of those had 90% of them.

Nodes by reason: a fault, 17; starved, 4; waiting, 1.

| Node | Of the lost | Why | Entered | Forwarded | Ran | CPU, s | Waited for a core, s | Withheld |
|---|---|---|---|---|---|---|---|---|
| s0-n0 | 22.7% | a fault: kill at 5.0 s | 4,694 | 9.03% | 4,361 | 3.3 | 0.0 | 10.2% |
| s12-n2 | 19.7% | starved: by its host | 10,220 | 19.8% | 8,435 | 7.1 | 10.0 | 31.6% |
| s12-n3 | 8.41% | starved: by its host | 10,419 | 25.9% | 8,103 | 7.0 | 11.1 | 29.6% |
| s12-n1 | 7.39% | starved: by its host | 10,799 | 14.5% | 9,891 | 7.9 | 10.9 | 29.5% |
| s12-n0 | 4.72% | starved: by its host | 10,142 | 17.7% | 9,156 | 7.4 | 10.7 | 26.2% |
| s0-n12 | 2.35% | a fault: kill at 5.0 s | 3,824 | 17.2% | 3,300 | 3.3 | 0.0 | 7.8% |
| s0-n1 | 2.13% | a fault: kill at 5.0 s | 4,634 | 6.58% | 4,457 | 2.8 | 0.0 | 10.6% |
| s0-n6 | 1.8% | a fault: kill at 5.0 s | 4,521 | 10.5% | 4,098 | 2.9 | 0.0 | 12.2% |
| s0-n13 | 1.78% | a fault: kill at 5.0 s | 3,392 | 14.7% | 3,036 | 3.3 | 0.0 | 8.05% |
| s3-n3 | 1.76% | waiting: for buyers, rights or other nodes | 11,757 | 17% | 9,933 | 6.4 | 5.0 | 4.9% |
| The median node |  |  | 11,069 | 5.11% | 10,957 | 6.3 | 4.6 | 6.1% |

## Why the last were last

The slowest phase was "checkout: has its usual count for the peak". This is its last tenth.

Nodes by reason: waiting, 11; starved, 2.

| Node | Done | Why | Entered | Forwarded | Ran | CPU, s | Waited for a core, s | Withheld |
|---|---|---|---|---|---|---|---|---|
| s13-n1 | 6.24 s | starved: by its host | 10,075 | 3.68% | 10,266 | 7.5 | 6.7 | 17.8% |
| s6-n7 | 5.93 s | waiting: for buyers, rights or other nodes | 9,158 | 1.59% | 10,335 | 5.5 | 3.3 | 3.55% |
| s6-n5 | 5.91 s | waiting: for buyers, rights or other nodes | 9,248 | 1.45% | 10,900 | 5.8 | 3.3 | 3.5% |
| s6-n4 | 5.91 s | waiting: for buyers, rights or other nodes | 9,279 | 1.84% | 11,143 | 5.8 | 3.1 | 3.5% |
| s6-n6 | 5.91 s | waiting: for buyers, rights or other nodes | 9,227 | 1.5% | 10,566 | 5.6 | 3.0 | 3.3% |
| s16-n1 | 5.61 s | waiting: for buyers, rights or other nodes | 8,728 | 2.76% | 10,957 | 3.7 | 0.9 | 0.05% |
| s16-n0 | 5.32 s | waiting: for buyers, rights or other nodes | 8,752 | 1.69% | 11,367 | 3.8 | 0.8 | 0.05% |
| s16-n3 | 5.30 s | waiting: for buyers, rights or other nodes | 8,494 | 7.04% | 9,864 | 4.7 | 1.5 | 0.05% |
| s14-n0 | 5.28 s | waiting: for buyers, rights or other nodes | 9,413 | 2.1% | 10,986 | 6.6 | 4.3 | 2.6% |
| s5-n5 | 5.27 s | starved: by its host | 9,975 | 3.35% | 10,517 | 6.8 | 7.2 | 27% |
| The median node |  |  | 11,069 | 5.11% | 10,957 | 6.3 | 4.6 | 6.1% |
