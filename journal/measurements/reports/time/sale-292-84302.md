# Where the time goes: sale-292

Policy forktree, standby on, seed 84302; 292 nodes in 40 sites; 292 parts of 73 machines, each of 2 cores, 31 GB of memory. Figures cover the scored window, from 2 to 12 s, and times count from its start.

## The result and the limit

|  | Measured | The limit |
|---|---|---|
| Lost, of 2,817,992 requests | 0.318% | 0% |
| checkout: the typical request; the slowest 1% | 7.94 ms; 121 ms | 3 ms |
| checkout: the most instances | 1,459 | 986 |

The limit supposes that no request waits or travels, and that an instance starts in no time. 0 requests are then more than the instances can serve: checkout may have 1460 instances at a concurrency of 1. 0 more reach dead or frozen nodes in the 100ms before a client leaves them. The limit leaves out the cores, of which the run left 42.4% idle.

## Phases

Buyers come at nine tenths of their highest rate from 2.7 s.

| Phase | Half of the nodes | 90% | The last | Of |
|---|---|---|---|---|
| checkout: has a ready instance | at once | 0.47 s | 1.07 s | 292 nodes |
| checkout: has its usual count for the peak | 2.08 s | 4.52 s | 6.27 s | 292 nodes |
| checkout: one clone, from order to first answer | 14.9 ms | 54.8 ms | 575 ms | 1927 clones |

## Processor time

| All 584 cores | Up to the 90%: 5.0 s | The whole window | For each request |
|---|---|---|---|
| Instances | 16.6% | 18.3% | 380 µs |
| Nodes, with etcd | 10.8% | 12.2% | 252 µs |
| The lab's generator and checker | 7.67% | 8.16% | 169 µs |
| The kernel, sending, and other programs | 1.13% | 2.04% | 42 µs |
| Waiting for the disk | 0.00617% | 0.00617% | 0 µs |
| Withheld by the host | 16.1% | 16.9% | 350 µs |
| Idle: waiting for buyers, for other nodes, or in a handler's own wait | 47.7% | 42.4% | 878 µs |

The kernel's work within a process's own calls counts with that process.

Nodes forwarded 11.7% of the requests that entered at them.

## The lost requests

| Why | Requests | Of the lost |
|---|---|---|
| overloaded | 7,199 | 80.3% |
| answered late | 1,538 | 17.2% |
| sent late by the generator | 228 | 2.54% |

They entered at 38 machines. 4 of those had 90% of them, and 1 had half.

They entered at 94 nodes. 12 of those had 90% of them.

Nodes by reason: starved, 12.

| Node | Of the lost | Why | Entered | Forwarded | Ran | CPU, s | Waited for a core, s | Withheld |
|---|---|---|---|---|---|---|---|---|
| s13-n0 | 22.9% | starved: by its host | 14,886 | 29.7% | 9,332 | 6.9 | 12.2 | 42.5% |
| s13-n3 | 21.2% | starved: by its host | 12,035 | 35.2% | 6,502 | 5.6 | 12.3 | 42.2% |
| s13-n2 | 19.3% | starved: by its host | 13,828 | 29.5% | 8,874 | 6.9 | 12.0 | 42% |
| s13-n1 | 11.6% | starved: by its host | 15,837 | 41.2% | 8,943 | 6.9 | 12.2 | 40.6% |
| s27-n3 | 2.59% | starved: by its host | 8,050 | 64.2% | 2,848 | 5.0 | 10.4 | 54.8% |
| s27-n2 | 2.53% | starved: by its host | 7,986 | 61.6% | 3,058 | 5.0 | 9.3 | 54.8% |
| s27-n0 | 2.45% | starved: by its host | 8,047 | 57.4% | 3,450 | 5.6 | 10.5 | 54.8% |
| s19-n1 | 1.99% | starved: by its host | 10,480 | 36.9% | 6,940 | 6.4 | 8.5 | 31.3% |
| s27-n1 | 1.63% | starved: by its host | 8,073 | 58% | 3,443 | 5.5 | 11.0 | 54% |
| s2-n15 | 1.47% | starved: by its host | 3,851 | 56.2% | 1,860 | 3.3 | 6.7 | 57.9% |
| The median node |  |  | 10,118 | 5.69% | 9,994 | 6.1 | 5.0 | 11.8% |

## Why the last were last

The slowest phase was "checkout: has its usual count for the peak". This is its last tenth.

Nodes by reason: waiting, 27; starved, 2; more work, 1.

| Node | Done | Why | Entered | Forwarded | Ran | CPU, s | Waited for a core, s | Withheld |
|---|---|---|---|---|---|---|---|---|
| s24-n3 | 6.27 s | waiting: for buyers, rights or other nodes | 9,174 | 9.28% | 10,499 | 6.1 | 5.7 | 8.69% |
| s10-n7 | 6.27 s | waiting: for buyers, rights or other nodes | 8,474 | 4.08% | 9,728 | 6.3 | 5.6 | 13.5% |
| s21-n1 | 6.02 s | starved: by its host | 9,793 | 6.02% | 10,549 | 7.1 | 7.4 | 23.8% |
| s10-n6 | 6.00 s | waiting: for buyers, rights or other nodes | 8,628 | 4.1% | 10,088 | 6.7 | 5.6 | 13.5% |
| s31-n1 | 6.00 s | waiting: for buyers, rights or other nodes | 7,432 | 7.52% | 8,409 | 5.6 | 4.2 | 21.1% |
| s10-n5 | 5.93 s | waiting: for buyers, rights or other nodes | 8,506 | 5.07% | 9,432 | 6.3 | 5.7 | 13.5% |
| s15-n3 | 5.88 s | waiting: for buyers, rights or other nodes | 12,342 | 7.28% | 13,232 | 6.5 | 4.9 | 1.9% |
| s16-n1 | 5.84 s | waiting: for buyers, rights or other nodes | 11,195 | 8.12% | 13,216 | 7.3 | 6.8 | 10% |
| s17-n1 | 5.48 s | waiting: for buyers, rights or other nodes | 11,561 | 6.2% | 13,256 | 7.0 | 6.7 | 15.8% |
| s2-n0 | 5.47 s | waiting: for buyers, rights or other nodes | 11,871 | 1.58% | 13,339 | 7.6 | 5.8 | 3.5% |
| The median node |  |  | 10,118 | 5.69% | 9,994 | 6.1 | 5.0 | 11.8% |
