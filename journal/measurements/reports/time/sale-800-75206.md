# Where the time goes: sale-800

Policy forktree, standby on, seed 75206; 800 nodes in 40 sites; 800 parts of 200 machines, each of 2 cores, 31 GB of memory. Figures cover the scored window, from 2 to 12 s, and times count from its start.

## The result and the limit

|  | Measured | The limit |
|---|---|---|
| Lost, of 7,704,296 requests | 0.0756% | 0% |
| checkout: the typical request; the slowest 1% | 6.36 ms; 77.2 ms | 3 ms |
| checkout: the most instances | 3,897 | 2,700 |

The limit supposes that no request waits or travels, and that an instance starts in no time. 0 requests are then more than the instances can serve: checkout may have 4000 instances at a concurrency of 1. 0 more reach dead or frozen nodes in the 100ms before a client leaves them. The limit leaves out the cores, of which the run left 47.5% idle.

## Phases

Buyers come at nine tenths of their highest rate from 2.7 s.

| Phase | Half of the nodes | 90% | The last | Of |
|---|---|---|---|---|
| checkout: has a ready instance | at once | 0.46 s | 0.85 s | 800 nodes |
| checkout: has its usual count for the peak | 2.42 s | 4.93 s | 6.28 s | 800 nodes |
| checkout: one clone, from order to first answer | 13 ms | 42.9 ms | 459 ms | 4536 clones |

## Processor time

| All 1600 cores | Up to the 90%: 5.0 s | The whole window | For each request |
|---|---|---|---|
| Instances | 18.7% | 21.4% | 444 µs |
| Nodes, with etcd | 13.1% | 14.8% | 307 µs |
| The lab's generator and checker | 9.57% | 10.2% | 211 µs |
| The kernel, sending, and other programs | 2.46% | 3.69% | 77 µs |
| Waiting for the disk | 0.00125% | 0.00125% | 0 µs |
| Withheld by the host | 2.41% | 2.53% | 52 µs |
| Idle: waiting for buyers, for other nodes, or in a handler's own wait | 53.8% | 47.5% | 986 µs |

The kernel's work within a process's own calls counts with that process.

Nodes forwarded 5.92% of the requests that entered at them.

## The lost requests

| Why | Requests | Of the lost |
|---|---|---|
| answered late | 4,738 | 81.4% |
| overloaded | 974 | 16.7% |
| sent late by the generator | 109 | 1.87% |

They entered at 74 machines. 11 of those had 90% of them, and 5 had half.

They entered at 137 nodes. 38 of those had 90% of them.

Nodes by reason: waiting, 24; starved, 14.

| Node | Of the lost | Why | Entered | Forwarded | Ran | CPU, s | Waited for a core, s | Withheld |
|---|---|---|---|---|---|---|---|---|
| s5-n26 on machine 152 | 4.5% | waiting: for buyers, rights or other nodes | 11,375 | 1.27% | 11,489 | 7.8 | 5.0 | 1.45% |
| s5-n21 on machine 151 | 3.75% | waiting: for buyers, rights or other nodes | 10,780 | 2.4% | 11,031 | 8.7 | 6.5 | 0.3% |
| s5-n27 on machine 152 | 3.61% | waiting: for buyers, rights or other nodes | 10,755 | 3.06% | 10,709 | 7.4 | 5.3 | 1.55% |
| s5-n24 on machine 152 | 3.5% | waiting: for buyers, rights or other nodes | 11,382 | 1.26% | 11,529 | 7.7 | 5.0 | 1.35% |
| s38-n0 on machine 181 | 3.2% | starved: by its host | 6,765 | 46.4% | 3,808 | 5.8 | 8.5 | 33.3% |
| s5-n23 on machine 151 | 3.16% | waiting: for buyers, rights or other nodes | 10,724 | 1.59% | 10,802 | 8.2 | 6.6 | 0.4% |
| s5-n7 on machine 147 | 3.11% | waiting: for buyers, rights or other nodes | 10,927 | 1.81% | 10,980 | 7.3 | 5.0 | 0.55% |
| s5-n4 on machine 147 | 3.09% | waiting: for buyers, rights or other nodes | 10,843 | 2.45% | 10,916 | 6.1 | 1.9 | 0.45% |
| s5-n15 on machine 149 | 2.95% | waiting: for buyers, rights or other nodes | 10,745 | 1.95% | 11,087 | 8.4 | 6.3 | 0.25% |
| s5-n13 on machine 149 | 2.87% | waiting: for buyers, rights or other nodes | 10,912 | 1.32% | 11,286 | 8.5 | 5.9 | 0.3% |
| The median node |  |  | 9,638 | 4.24% | 9,679 | 7.3 | 5.2 | 0.25% |

## Why the last were last

The slowest phase was "checkout: has its usual count for the peak". This is its last tenth.

Nodes by reason: waiting, 70; starved, 10.

| Node | Done | Why | Entered | Forwarded | Ran | CPU, s | Waited for a core, s | Withheld |
|---|---|---|---|---|---|---|---|---|
| s13-n12 on machine 157 | 6.28 s | waiting: for buyers, rights or other nodes | 9,493 | 6.06% | 9,379 | 5.5 | 2.1 | 0.25% |
| s33-n5 on machine 77 | 6.27 s | waiting: for buyers, rights or other nodes | 9,308 | 12.3% | 8,629 | 7.4 | 4.5 | 0.25% |
| s34-n0 on machine 102 | 6.27 s | waiting: for buyers, rights or other nodes | 9,234 | 4.67% | 9,134 | 10.4 | 8.2 | 0.1% |
| s10-n16 on machine 96 | 6.25 s | waiting: for buyers, rights or other nodes | 9,738 | 6.48% | 9,548 | 9.1 | 7.8 | 0% |
| s37-n3 on machine 163 | 6.24 s | waiting: for buyers, rights or other nodes | 9,451 | 11.7% | 8,883 | 7.6 | 7.0 | 1.79% |
| s26-n3 on machine 100 | 6.24 s | waiting: for buyers, rights or other nodes | 11,502 | 8.45% | 11,170 | 8.4 | 7.6 | 1.05% |
| s34-n1 on machine 102 | 6.23 s | waiting: for buyers, rights or other nodes | 8,925 | 6.15% | 8,715 | 9.2 | 7.3 | 0.2% |
| s39-n3 on machine 198 | 6.23 s | waiting: for buyers, rights or other nodes | 8,273 | 6.45% | 8,139 | 6.6 | 4.0 | 0.1% |
| s39-n2 on machine 198 | 6.22 s | waiting: for buyers, rights or other nodes | 8,317 | 4.81% | 8,675 | 7.0 | 3.8 | 0.15% |
| s10-n15 on machine 95 | 6.22 s | starved: by its host | 8,090 | 11.5% | 7,597 | 7.6 | 8.7 | 11.7% |
| The median node |  |  | 9,638 | 4.24% | 9,679 | 7.3 | 5.2 | 0.25% |
