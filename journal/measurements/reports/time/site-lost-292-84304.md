# Where the time goes: site-lost-292

Policy forktree, standby on, seed 84304; 292 nodes in 40 sites; 292 parts of 73 machines, each of 2 cores, 31 GB of memory. Figures cover the scored window, from 2 to 12 s, and times count from its start.

## The result and the limit

|  | Measured | The limit |
|---|---|---|
| Lost, of 2,814,710 requests | 0.898% | 0.193% |
| checkout: the typical request; the slowest 1% | 12.1 ms; 179 ms | 3 ms |
| checkout: the most instances | 1,454 | 986 |

The limit supposes that no request waits or travels, and that an instance starts in no time. 0 requests are then more than the instances can serve: checkout may have 1460 instances at a concurrency of 1. 5,434 more reach dead or frozen nodes in the 100ms before a client leaves them. The limit leaves out the cores, of which the run left 44.2% idle.

## Phases

Buyers come at nine tenths of their highest rate from 2.7 s.

| Phase | Half of the nodes | 90% | The last | Of |
|---|---|---|---|---|
| checkout: has a ready instance | at once | 0.45 s | 0.71 s | 292 nodes |
| checkout: has its usual count for the peak | 2.65 s | 4.81 s | 6.08 s | 291 nodes |
| checkout: one clone, from order to first answer | 11.8 ms | 60 ms | 334 ms | 1984 clones |

## Processor time

| All 584 cores | Up to the 90%: 5.0 s | The whole window | For each request |
|---|---|---|---|
| Instances | 15.4% | 16.5% | 343 µs |
| Nodes, with etcd | 10.6% | 11.7% | 243 µs |
| The lab's generator and checker | 7.45% | 7.97% | 165 µs |
| The kernel, sending, and other programs | 0.822% | 2.87% | 60 µs |
| Waiting for the disk | 0.00651% | 0.00514% | 0 µs |
| Withheld by the host | 16.8% | 16.7% | 347 µs |
| Idle: waiting for buyers, for other nodes, or in a handler's own wait | 49% | 44.2% | 916 µs |

The kernel's work within a process's own calls counts with that process.

Nodes forwarded 13.5% of the requests that entered at them.

## The lost requests

| Why | Requests | Of the lost |
|---|---|---|
| overloaded | 10,605 | 42% |
| answered late | 9,023 | 35.7% |
| at a dead or frozen node | 5,303 | 21% |
| sent late by the generator | 316 | 1.25% |
| node_lost | 31 | 0.123% |

They entered at 71 machines. 36 of those had 90% of them, and 7 had half.

They entered at 274 nodes. 134 of those had 90% of them.

Nodes by reason: a fault, 47; starved, 44; waiting, 43.

| Node | Of the lost | Why | Entered | Forwarded | Ran | CPU, s | Waited for a core, s | Withheld |
|---|---|---|---|---|---|---|---|---|
| s12-n3 | 4.78% | starved: by its host | 16,046 | 70.6% | 4,127 | 6.1 | 13.0 | 40.9% |
| s21-n1 | 3.59% | starved: by its host | 11,106 | 57.1% | 4,331 | 5.4 | 11.0 | 52.4% |
| s12-n2 | 3.22% | starved: by its host | 16,013 | 56.5% | 7,280 | 7.2 | 12.1 | 40.1% |
| s21-n3 | 2.69% | starved: by its host | 10,260 | 61.3% | 3,728 | 4.8 | 11.6 | 51.3% |
| s0-n0 | 2.46% | a fault: kill at 5.0 s | 4,188 | 8.95% | 4,128 | 2.9 | 0.0 | 0.4% |
| s28-n1 | 2.31% | starved: by its host | 9,258 | 63.1% | 3,137 | 4.8 | 9.7 | 60.7% |
| s13-n3 | 2.14% | starved: by its host | 15,154 | 36.2% | 9,885 | 6.8 | 11.7 | 35.1% |
| s18-n3 | 2.07% | starved: by its host | 12,118 | 54.7% | 5,376 | 6.8 | 11.7 | 27.9% |
| s28-n3 | 2.06% | starved: by its host | 8,098 | 71.7% | 2,151 | 4.1 | 10.0 | 63.1% |
| s17-n0 | 2.04% | starved: by its host | 12,716 | 23.7% | 10,419 | 7.0 | 10.5 | 36.8% |
| The median node |  |  | 10,691 | 6.39% | 11,318 | 6.4 | 6.2 | 12.3% |

## Why the last were last

The slowest phase was "checkout: has its usual count for the peak". This is its last tenth.

Nodes by reason: waiting, 28; starved, 2.

| Node | Done | Why | Entered | Forwarded | Ran | CPU, s | Waited for a core, s | Withheld |
|---|---|---|---|---|---|---|---|---|
| s30-n1 | 6.08 s | waiting: for buyers, rights or other nodes | 8,967 | 1.72% | 10,905 | 7.5 | 8.0 | 23.3% |
| s4-n8 | 6.01 s | waiting: for buyers, rights or other nodes | 12,505 | 1.9% | 12,742 | 6.2 | 2.6 | 1.6% |
| s20-n3 | 5.89 s | waiting: for buyers, rights or other nodes | 11,339 | 4.91% | 15,012 | 6.2 | 3.6 | 0.25% |
| s22-n1 | 5.89 s | waiting: for buyers, rights or other nodes | 10,691 | 3.69% | 14,337 | 7.2 | 5.6 | 0.65% |
| s6-n4 | 5.83 s | waiting: for buyers, rights or other nodes | 14,379 | 9.86% | 14,535 | 9.3 | 9.5 | 13% |
| s22-n0 | 5.82 s | waiting: for buyers, rights or other nodes | 10,796 | 2.48% | 14,884 | 7.0 | 4.8 | 0.55% |
| s33-n2 | 5.37 s | waiting: for buyers, rights or other nodes | 7,885 | 4.36% | 10,589 | 5.3 | 2.5 | 7.2% |
| s3-n8 | 5.13 s | waiting: for buyers, rights or other nodes | 13,318 | 1.7% | 13,708 | 7.9 | 7.6 | 19.2% |
| s3-n14 | 5.08 s | waiting: for buyers, rights or other nodes | 13,173 | 2.73% | 13,720 | 7.5 | 5.3 | 2.3% |
| s3-n7 | 5.08 s | waiting: for buyers, rights or other nodes | 11,525 | 5.77% | 11,804 | 6.5 | 5.0 | 2.35% |
| The median node |  |  | 10,691 | 6.39% | 11,318 | 6.4 | 6.2 | 12.3% |
