# Where the time goes: site-lost-800

Policy forktree, standby on, seed 81101; 800 nodes in 40 sites; 800 parts of 200 machines, each of 2 cores, 31 GB of memory. Figures cover the scored window, from 2 to 12 s, and times count from its start.

**Beware: promises were broken 25 times.**

## The result and the limit

|  | Measured | The limit |
|---|---|---|
| Lost, of 7,710,475 requests | 7.33% | 0.193% |
| checkout: the typical request; the slowest 1% | 54.5 ms; 288 ms | 3 ms |
| checkout: the most instances | 3,936 | 2,700 |

The limit supposes that no request waits or travels, and that an instance starts in no time. 0 requests are then more than the instances can serve: checkout may have 4000 instances at a concurrency of 1. 14,888 more reach dead or frozen nodes in the 100ms before a client leaves them. The limit leaves out the cores, of which the run left 33.7% idle.

## Phases

Buyers come at nine tenths of their highest rate from 2.7 s.

| Phase | Half of the nodes | 90% | The last | Of |
|---|---|---|---|---|
| checkout: has a ready instance | at once | 0.42 s | 2.34 s | 800 nodes |
| checkout: has its usual count for the peak | 2.04 s | 4.65 s | 6.29 s | 786 nodes |
| checkout: one clone, from order to first answer | 21.2 ms | 82.8 ms | 746 ms | 5164 clones |

## Processor time

| All 1599 cores | Up to the 90%: 5.0 s | The whole window | For each request |
|---|---|---|---|
| Instances | 17.2% | 17.4% | 362 µs |
| Nodes, with etcd | 11.7% | 12.8% | 265 µs |
| The lab's generator and checker | 8.36% | 9.04% | 187 µs |
| The kernel, sending, and other programs | 2.47% | 5.03% | 104 µs |
| Waiting for the disk | 0.002% | 0.00188% | 0 µs |
| Withheld by the host | 21.4% | 22% | 456 µs |
| Idle: waiting for buyers, for other nodes, or in a handler's own wait | 38.9% | 33.7% | 699 µs |

The kernel's work within a process's own calls counts with that process.

Nodes forwarded 18.8% of the requests that entered at them.

## The lost requests

| Why | Requests | Of the lost |
|---|---|---|
| overloaded | 419,485 | 74.2% |
| answered late | 110,346 | 19.5% |
| sent late by the generator | 14,515 | 2.57% |
| at a dead or frozen node | 13,744 | 2.43% |
| no connection | 7,017 | 1.24% |
| node_lost | 200 | 0.0354% |
| timed out | 24 | 0.00425% |

They entered at 200 machines. 127 of those had 90% of them, and 40 had half.

They entered at 800 nodes. 484 of those had 90% of them.

Nodes by reason: waiting, 371; starved, 110; a fault, 2; more work, 1.

| Node | Of the lost | Why | Entered | Forwarded | Ran | CPU, s | Waited for a core, s | Withheld |
|---|---|---|---|---|---|---|---|---|
| s29-n3 | 0.768% | waiting: for buyers, rights or other nodes | 17,247 | 7.22% | 13,913 | 6.9 | 6.2 | 9.23% |
| s29-n1 | 0.758% | waiting: for buyers, rights or other nodes | 17,284 | 6.43% | 14,335 | 7.2 | 5.3 | 9.4% |
| s18-n1 | 0.727% | starved: by its host | 9,672 | 59% | 1,129 | 3.8 | 8.2 | 45.4% |
| s29-n2 | 0.703% | waiting: for buyers, rights or other nodes | 17,203 | 7.14% | 13,932 | 6.9 | 5.3 | 9.05% |
| s32-n7 | 0.622% | starved: by its host | 8,974 | 36.6% | 3,046 | 4.5 | 10.6 | 49.2% |
| s24-n6 | 0.61% | waiting: for buyers, rights or other nodes | 9,954 | 39.5% | 3,786 | 6.1 | 11.1 | 36.2% |
| s12-n12 | 0.589% | starved: by its host | 9,678 | 64.9% | 1,035 | 3.3 | 7.0 | 54.3% |
| s9-n8 | 0.585% | starved: by its host | 8,832 | 64.3% | 922 | 3.8 | 9.3 | 61.5% |
| s28-n4 | 0.584% | waiting: for buyers, rights or other nodes | 6,986 | 34.6% | 1,994 | 6.0 | 11.4 | 37.2% |
| s9-n18 | 0.57% | starved: by its host | 8,771 | 53.9% | 1,871 | 4.4 | 11.0 | 57.6% |
| The median node |  |  | 11,222 | 16.3% | 10,690 | 7.0 | 8.5 | 19.9% |

## Why the last were last

The slowest phase was "checkout: has its usual count for the peak". This is its last tenth.

Nodes by reason: waiting, 78; starved, 1.

| Node | Done | Why | Entered | Forwarded | Ran | CPU, s | Waited for a core, s | Withheld |
|---|---|---|---|---|---|---|---|---|
| s36-n5 | 6.29 s | waiting: for buyers, rights or other nodes | 10,628 | 12.5% | 12,779 | 6.6 | 5.2 | 5.45% |
| s10-n10 | 6.26 s | waiting: for buyers, rights or other nodes | 7,437 | 20.6% | 8,372 | 5.8 | 9.0 | 34.5% |
| s3-n35 | 6.23 s | waiting: for buyers, rights or other nodes | 12,466 | 21.5% | 11,595 | 7.5 | 9.7 | 6.15% |
| s8-n10 | 6.18 s | waiting: for buyers, rights or other nodes | 11,584 | 9.38% | 14,947 | 7.5 | 6.4 | 11.3% |
| s3-n40 | 5.94 s | waiting: for buyers, rights or other nodes | 11,134 | 17.5% | 10,555 | 6.9 | 8.7 | 29.1% |
| s1-n8 | 5.94 s | waiting: for buyers, rights or other nodes | 14,184 | 11.5% | 15,275 | 8.5 | 9.1 | 16.1% |
| s2-n39 | 5.89 s | waiting: for buyers, rights or other nodes | 10,156 | 14.3% | 11,878 | 7.0 | 9.3 | 27.5% |
| s1-n29 | 5.89 s | waiting: for buyers, rights or other nodes | 11,293 | 27.5% | 9,773 | 7.6 | 11.3 | 34% |
| s22-n9 | 5.88 s | waiting: for buyers, rights or other nodes | 8,143 | 20.2% | 8,323 | 5.8 | 7.1 | 26.6% |
| s23-n4 | 5.85 s | waiting: for buyers, rights or other nodes | 10,598 | 10.7% | 12,384 | 6.1 | 5.0 | 2.05% |
| The median node |  |  | 11,222 | 16.3% | 10,690 | 7.0 | 8.5 | 19.9% |
