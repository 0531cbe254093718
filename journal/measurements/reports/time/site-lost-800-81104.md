# Where the time goes: site-lost-800

Policy forktree, standby on, seed 81104; 800 nodes in 40 sites; 800 parts of 200 machines, each of 2 cores, 31 GB of memory. Figures cover the scored window, from 2 to 12 s, and times count from its start.

**Beware: promises were broken 1 times.**

## The result and the limit

|  | Measured | The limit |
|---|---|---|
| Lost, of 7,709,895 requests | 9.54% | 0.193% |
| checkout: the typical request; the slowest 1% | 54.5 ms; 438 ms | 3 ms |
| checkout: the most instances | 3,904 | 2,700 |

The limit supposes that no request waits or travels, and that an instance starts in no time. 0 requests are then more than the instances can serve: checkout may have 4000 instances at a concurrency of 1. 14,888 more reach dead or frozen nodes in the 100ms before a client leaves them. The limit leaves out the cores, of which the run left 33.9% idle.

## Phases

Buyers come at nine tenths of their highest rate from 2.7 s.

| Phase | Half of the nodes | 90% | The last | Of |
|---|---|---|---|---|
| checkout: has a ready instance | at once | 0.40 s | 1.63 s | 800 nodes |
| checkout: has its usual count for the peak | 1.94 s | 4.59 s | 6.24 s | 797 nodes |
| checkout: one clone, from order to first answer | 19.8 ms | 72.4 ms | 873 ms | 4686 clones |

## Processor time

| All 1599 cores | Up to the 90%: 5.0 s | The whole window | For each request |
|---|---|---|---|
| Instances | 17.4% | 17.3% | 359 µs |
| Nodes, with etcd | 11.9% | 12.9% | 267 µs |
| The lab's generator and checker | 8.37% | 9.09% | 189 µs |
| The kernel, sending, and other programs | 2.7% | 4.86% | 101 µs |
| Waiting for the disk | 0.0015% | 0.00144% | 0 µs |
| Withheld by the host | 20.7% | 22% | 456 µs |
| Idle: waiting for buyers, for other nodes, or in a handler's own wait | 39% | 33.9% | 704 µs |

The kernel's work within a process's own calls counts with that process.

Nodes forwarded 16.5% of the requests that entered at them.

## The lost requests

| Why | Requests | Of the lost |
|---|---|---|
| overloaded | 543,672 | 73.9% |
| answered late | 142,604 | 19.4% |
| no connection | 24,198 | 3.29% |
| at a dead or frozen node | 16,020 | 2.18% |
| sent late by the generator | 8,861 | 1.2% |
| node_lost | 463 | 0.0629% |
| timed out | 1 | 0.000136% |

They entered at 200 machines. 129 of those had 90% of them, and 40 had half.

They entered at 800 nodes. 494 of those had 90% of them.

Nodes by reason: waiting, 378; starved, 115; a fault, 1.

| Node | Of the lost | Why | Entered | Forwarded | Ran | CPU, s | Waited for a core, s | Withheld |
|---|---|---|---|---|---|---|---|---|
| s21-n11 | 0.911% | starved: by its host | 9,511 | 25.3% | 1,488 | 3.7 | 10.7 | 66.6% |
| s21-n9 | 0.881% | starved: by its host | 9,577 | 19.6% | 2,273 | 4.1 | 9.7 | 64.6% |
| s21-n7 | 0.834% | starved: by its host | 9,830 | 23.1% | 2,498 | 4.3 | 11.9 | 58.6% |
| s21-n5 | 0.833% | starved: by its host | 10,102 | 16.7% | 3,585 | 4.8 | 9.5 | 57.6% |
| s21-n4 | 0.802% | starved: by its host | 9,986 | 19.6% | 3,229 | 4.7 | 10.7 | 57.8% |
| s21-n8 | 0.777% | starved: by its host | 9,824 | 21.1% | 3,028 | 4.1 | 9.4 | 65.2% |
| s21-n3 | 0.77% | starved: by its host | 10,277 | 25.3% | 3,194 | 4.2 | 10.3 | 51.6% |
| s21-n6 | 0.706% | starved: by its host | 9,907 | 27.2% | 3,197 | 4.8 | 10.9 | 57.6% |
| s26-n5 | 0.635% | starved: by its host | 13,750 | 16.3% | 8,035 | 6.1 | 9.0 | 39.7% |
| s9-n1 | 0.635% | waiting: for buyers, rights or other nodes | 15,201 | 18.5% | 9,645 | 7.3 | 11.5 | 25.4% |
| The median node |  |  | 11,140 | 14.6% | 10,285 | 6.8 | 8.1 | 18.3% |

## Why the last were last

The slowest phase was "checkout: has its usual count for the peak". This is its last tenth.

Nodes by reason: waiting, 76; starved, 4.

| Node | Done | Why | Entered | Forwarded | Ran | CPU, s | Waited for a core, s | Withheld |
|---|---|---|---|---|---|---|---|---|
| s25-n4 | 6.24 s | starved: by its host | 12,050 | 22.9% | 9,247 | 7.0 | 10.4 | 38.4% |
| s12-n15 | 6.23 s | waiting: for buyers, rights or other nodes | 10,805 | 27.4% | 9,209 | 6.8 | 8.4 | 8.3% |
| s36-n4 | 6.22 s | waiting: for buyers, rights or other nodes | 9,846 | 12.5% | 11,903 | 4.9 | 1.4 | 0.2% |
| s11-n4 | 6.21 s | waiting: for buyers, rights or other nodes | 14,155 | 6.9% | 14,712 | 7.2 | 6.0 | 3% |
| s12-n11 | 6.21 s | waiting: for buyers, rights or other nodes | 9,753 | 15.4% | 10,947 | 7.8 | 10.6 | 18.5% |
| s5-n27 | 6.19 s | waiting: for buyers, rights or other nodes | 12,445 | 6.48% | 14,893 | 7.2 | 5.8 | 1.25% |
| s13-n3 | 6.18 s | waiting: for buyers, rights or other nodes | 10,139 | 16.1% | 11,794 | 7.0 | 8.2 | 5.6% |
| s8-n15 | 6.17 s | waiting: for buyers, rights or other nodes | 12,455 | 13.4% | 13,909 | 8.5 | 9.2 | 5.69% |
| s4-n24 | 6.15 s | waiting: for buyers, rights or other nodes | 12,483 | 9.44% | 12,843 | 6.6 | 5.9 | 17.3% |
| s3-n32 | 6.14 s | waiting: for buyers, rights or other nodes | 12,811 | 10% | 14,505 | 8.5 | 8.3 | 9.1% |
| The median node |  |  | 11,140 | 14.6% | 10,285 | 6.8 | 8.1 | 18.3% |
