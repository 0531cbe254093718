# Where the time goes: site-lost-292

Policy forktree, standby on, seed 84301; 292 nodes in 40 sites; 292 parts of 73 machines, each of 2 cores, 31 GB of memory. Figures cover the scored window, from 2 to 12 s, and times count from its start.

## The result and the limit

|  | Measured | The limit |
|---|---|---|
| Lost, of 2,811,333 requests | 1.68% | 0.193% |
| checkout: the typical request; the slowest 1% | 8.84 ms; 154 ms | 3 ms |
| checkout: the most instances | 1,456 | 986 |

The limit supposes that no request waits or travels, and that an instance starts in no time. 0 requests are then more than the instances can serve: checkout may have 1460 instances at a concurrency of 1. 5,434 more reach dead or frozen nodes in the 100ms before a client leaves them. The limit leaves out the cores, of which the run left 53.8% idle.

## Phases

Buyers come at nine tenths of their highest rate from 2.7 s.

| Phase | Half of the nodes | 90% | The last | Of |
|---|---|---|---|---|
| checkout: has a ready instance | at once | 0.51 s | 0.68 s | 292 nodes |
| checkout: has its usual count for the peak | 2.47 s | 5.33 s | 6.11 s | 292 nodes |
| checkout: one clone, from order to first answer | 12.5 ms | 50 ms | 1,033 ms | 1753 clones |

## Processor time

| All 584 cores | Up to the 90%: 5.5 s | The whole window | For each request |
|---|---|---|---|
| Instances | 15% | 16% | 333 µs |
| Nodes, with etcd | 9.77% | 10.9% | 226 µs |
| The lab's generator and checker | 7.1% | 7.52% | 156 µs |
| The kernel, sending, and other programs | 1.23% | 3.33% | 69 µs |
| Waiting for the disk | 0.00966% | 0.0221% | 0 µs |
| Withheld by the host | 8.28% | 8.42% | 175 µs |
| Idle: waiting for buyers, for other nodes, or in a handler's own wait | 58.6% | 53.8% | 1117 µs |

The kernel's work within a process's own calls counts with that process.

Nodes forwarded 10.5% of the requests that entered at them.

## The lost requests

| Why | Requests | Of the lost |
|---|---|---|
| overloaded | 36,303 | 76.7% |
| answered late | 4,816 | 10.2% |
| at a dead or frozen node | 3,411 | 7.2% |
| sent late by the generator | 2,696 | 5.69% |
| node_lost | 119 | 0.251% |

They entered at 39 machines. 5 of those had 90% of them, and 1 had half.

They entered at 110 nodes. 18 of those had 90% of them.

Nodes by reason: starved, 16; a fault, 2.

| Node | Of the lost | Why | Entered | Forwarded | Ran | CPU, s | Waited for a core, s | Withheld |
|---|---|---|---|---|---|---|---|---|
| s18-n1 | 21.1% | starved: by its host | 12,679 | 14% | 1,578 | 4.9 | 14.8 | 64.8% |
| s18-n2 | 18.9% | starved: by its host | 13,134 | 20.2% | 2,351 | 5.4 | 14.7 | 65% |
| s18-n3 | 18.2% | starved: by its host | 11,234 | 14.6% | 1,757 | 5.2 | 16.6 | 67.6% |
| s18-n0 | 14.3% | starved: by its host | 10,611 | 17.9% | 2,812 | 5.3 | 14.9 | 65.3% |
| s6-n2 | 2.63% | starved: by its host | 6,797 | 65.2% | 1,676 | 4.6 | 9.6 | 59.8% |
| s13-n1 | 2.31% | starved: by its host | 15,233 | 50.1% | 7,089 | 5.9 | 9.5 | 28.7% |
| s13-n3 | 2.22% | starved: by its host | 15,739 | 47.7% | 7,784 | 6.4 | 9.7 | 30% |
| s6-n1 | 2.2% | starved: by its host | 5,112 | 52.9% | 1,844 | 4.3 | 9.9 | 58.3% |
| s6-n3 | 1.81% | starved: by its host | 4,037 | 48% | 1,761 | 3.9 | 11.5 | 57.8% |
| s6-n0 | 1.73% | starved: by its host | 5,217 | 38.3% | 2,883 | 5.3 | 12.4 | 57.3% |
| The median node |  |  | 10,705 | 4.89% | 10,693 | 5.9 | 3.4 | 3.45% |

## Why the last were last

The slowest phase was "checkout: has its usual count for the peak". This is its last tenth.

Nodes by reason: waiting, 25; starved, 5.

| Node | Done | Why | Entered | Forwarded | Ran | CPU, s | Waited for a core, s | Withheld |
|---|---|---|---|---|---|---|---|---|
| s15-n0 | 6.11 s | waiting: for buyers, rights or other nodes | 13,666 | 1.91% | 14,605 | 5.6 | 2.1 | 0.2% |
| s27-n1 | 6.07 s | waiting: for buyers, rights or other nodes | 8,999 | 1.63% | 11,006 | 6.3 | 2.9 | 1.1% |
| s27-n0 | 6.06 s | waiting: for buyers, rights or other nodes | 9,148 | 1.96% | 11,070 | 6.4 | 3.1 | 1.15% |
| s15-n1 | 6.02 s | waiting: for buyers, rights or other nodes | 13,835 | 2.44% | 14,593 | 5.8 | 2.8 | 0.2% |
| s24-n3 | 6.00 s | waiting: for buyers, rights or other nodes | 10,351 | 6.53% | 12,013 | 6.4 | 3.7 | 1.9% |
| s5-n1 | 5.97 s | waiting: for buyers, rights or other nodes | 10,469 | 3.21% | 10,583 | 6.2 | 3.6 | 5.25% |
| s27-n3 | 5.96 s | waiting: for buyers, rights or other nodes | 9,168 | 7.24% | 10,156 | 5.8 | 2.8 | 1.05% |
| s16-n2 | 5.95 s | waiting: for buyers, rights or other nodes | 13,097 | 3.79% | 17,270 | 6.8 | 3.3 | 0.1% |
| s25-n3 | 5.93 s | starved: by its host | 9,697 | 5.41% | 11,524 | 6.9 | 5.9 | 11.9% |
| s4-n8 | 5.92 s | waiting: for buyers, rights or other nodes | 11,878 | 11.6% | 10,773 | 4.4 | 1.0 | 0.1% |
| The median node |  |  | 10,705 | 4.89% | 10,693 | 5.9 | 3.4 | 3.45% |
