# Where the time goes: site-lost-800

Policy forktree, standby on, seed 75204; 800 nodes in 40 sites; 800 parts of 200 machines, each of 2 cores, 31 GB of memory. Figures cover the scored window, from 2 to 12 s, and times count from its start.

## The result and the limit

|  | Measured | The limit |
|---|---|---|
| Lost, of 7,713,369 requests | 5.09% | 0.193% |
| checkout: the typical request; the slowest 1% | 29.7 ms; 219 ms | 3 ms |
| checkout: the most instances | 3,913 | 2,700 |

The limit supposes that no request waits or travels, and that an instance starts in no time. 0 requests are then more than the instances can serve: checkout may have 4000 instances at a concurrency of 1. 14,888 more reach dead or frozen nodes in the 100ms before a client leaves them. The limit leaves out the cores, of which the run left 42% idle.

## Phases

Buyers come at nine tenths of their highest rate from 2.7 s.

| Phase | Half of the nodes | 90% | The last | Of |
|---|---|---|---|---|
| checkout: has a ready instance | at once | 0.46 s | 0.66 s | 800 nodes |
| checkout: has its usual count for the peak | 2.57 s | 4.56 s | 6.30 s | 794 nodes |
| checkout: one clone, from order to first answer | 17.3 ms | 59.1 ms | 532 ms | 4358 clones |

## Processor time

| All 1600 cores | Up to the 90%: 5.0 s | The whole window | For each request |
|---|---|---|---|
| Instances | 19.7% | 20.5% | 426 µs |
| Nodes, with etcd | 13.5% | 14.7% | 306 µs |
| The lab's generator and checker | 9.75% | 10.6% | 220 µs |
| The kernel, sending, and other programs | 3.57% | 8.68% | 180 µs |
| Waiting for the disk | 0.00138% | 0.00125% | 0 µs |
| Withheld by the host | 3.13% | 3.5% | 73 µs |
| Idle: waiting for buyers, for other nodes, or in a handler's own wait | 50.3% | 42% | 871 µs |

The kernel's work within a process's own calls counts with that process.

Nodes forwarded 14.6% of the requests that entered at them.

## The lost requests

| Why | Requests | Of the lost |
|---|---|---|
| overloaded | 340,528 | 86.8% |
| answered late | 38,441 | 9.79% |
| at a dead or frozen node | 13,325 | 3.4% |
| node_lost | 139 | 0.0354% |
| sent late by the generator | 54 | 0.0138% |

They entered at 200 machines. 122 of those had 90% of them, and 36 had half.

They entered at 800 nodes. 466 of those had 90% of them.

Nodes by reason: waiting, 402; starved, 59; a fault, 5.

| Node | Of the lost | Why | Entered | Forwarded | Ran | CPU, s | Waited for a core, s | Withheld |
|---|---|---|---|---|---|---|---|---|
| s24-n6 on machine 44 | 1.16% | starved: by its host | 10,915 | 28.6% | 4,029 | 5.9 | 10.2 | 31.2% |
| s11-n3 on machine 115 | 1.1% | waiting: for buyers, rights or other nodes | 13,772 | 37.1% | 5,425 | 8.4 | 12.1 | 2.8% |
| s24-n5 on machine 44 | 0.973% | starved: by its host | 11,024 | 32.8% | 4,432 | 6.2 | 10.0 | 30% |
| s11-n1 on machine 115 | 0.917% | waiting: for buyers, rights or other nodes | 13,787 | 25.2% | 7,723 | 9.6 | 10.9 | 2.84% |
| s11-n15 on machine 118 | 0.845% | waiting: for buyers, rights or other nodes | 13,986 | 26.3% | 7,950 | 8.0 | 10.0 | 1.2% |
| s11-n2 on machine 115 | 0.767% | waiting: for buyers, rights or other nodes | 14,109 | 41.6% | 6,437 | 8.8 | 10.2 | 3.15% |
| s11-n9 on machine 117 | 0.729% | waiting: for buyers, rights or other nodes | 14,142 | 28% | 9,596 | 7.8 | 6.8 | 0.999% |
| s1-n11 on machine 49 | 0.722% | waiting: for buyers, rights or other nodes | 11,808 | 62.2% | 2,954 | 5.1 | 8.2 | 8.1% |
| s9-n3 on machine 66 | 0.719% | waiting: for buyers, rights or other nodes | 10,967 | 30.7% | 5,676 | 8.7 | 11.5 | 0.349% |
| s11-n8 on machine 117 | 0.718% | waiting: for buyers, rights or other nodes | 13,404 | 28% | 9,752 | 7.2 | 6.4 | 1.15% |
| The median node |  |  | 10,960 | 12.8% | 10,575 | 7.9 | 7.8 | 0.55% |

## Why the last were last

The slowest phase was "checkout: has its usual count for the peak". This is its last tenth.

Nodes by reason: waiting, 80.

| Node | Done | Why | Entered | Forwarded | Ran | CPU, s | Waited for a core, s | Withheld |
|---|---|---|---|---|---|---|---|---|
| s5-n23 on machine 151 | 6.30 s | waiting: for buyers, rights or other nodes | 11,383 | 13.1% | 10,575 | 7.5 | 7.3 | 0% |
| s26-n7 on machine 101 | 6.29 s | waiting: for buyers, rights or other nodes | 12,387 | 17.2% | 10,844 | 8.5 | 10.1 | 0.549% |
| s2-n8 on machine 80 | 6.26 s | waiting: for buyers, rights or other nodes | 10,634 | 6.63% | 10,850 | 8.2 | 7.0 | 0.15% |
| s5-n22 on machine 151 | 6.25 s | waiting: for buyers, rights or other nodes | 11,074 | 10.1% | 10,909 | 7.5 | 5.7 | 0% |
| s13-n5 on machine 155 | 6.25 s | waiting: for buyers, rights or other nodes | 10,963 | 7.79% | 10,974 | 7.5 | 4.5 | 0.2% |
| s15-n1 on machine 189 | 6.25 s | waiting: for buyers, rights or other nodes | 9,013 | 23.8% | 7,951 | 9.0 | 10.1 | 1.85% |
| s16-n7 on machine 41 | 6.25 s | waiting: for buyers, rights or other nodes | 12,246 | 11.7% | 11,384 | 7.6 | 7.8 | 1.65% |
| s32-n2 on machine 45 | 6.25 s | waiting: for buyers, rights or other nodes | 11,331 | 10.6% | 11,732 | 8.8 | 8.2 | 2.15% |
| s27-n1 on machine 122 | 6.20 s | waiting: for buyers, rights or other nodes | 12,019 | 15% | 10,921 | 9.4 | 10.2 | 0.999% |
| s5-n20 on machine 151 | 6.14 s | waiting: for buyers, rights or other nodes | 11,088 | 5.21% | 13,722 | 8.5 | 6.8 | 0.05% |
| The median node |  |  | 10,960 | 12.8% | 10,575 | 7.9 | 7.8 | 0.55% |
