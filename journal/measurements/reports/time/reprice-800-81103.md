# Where the time goes: reprice-800

Policy forktree, standby on, seed 81103; 800 nodes in 40 sites; 800 parts of 200 machines, each of 2 cores, 31 GB of memory. Figures cover the scored window, from 4 to 20 s, and times count from its start.

## The result and the limit

|  | Measured | The limit |
|---|---|---|
| Lost, of 13,111,127 requests | 21.7% | 0% |
| checkout: the typical request; the slowest 1% | 25.6 ms; 240 ms | 3 ms |
| checkout: the most instances | 3,942 | 2,700 |

The limit supposes that no request waits or travels, and that an instance starts in no time. 0 requests are then more than the instances can serve: checkout may have 4000 instances at a concurrency of 1. 0 more reach dead or frozen nodes in the 100ms before a client leaves them. The limit leaves out the cores, of which the run left 28.5% idle.

## Phases

Buyers come at nine tenths of their highest rate from 2.7 s.

| Phase | Half of the nodes | 90% | The last | Of |
|---|---|---|---|---|
| checkout: has a ready instance | at once | 0.43 s | 2.25 s | 800 nodes |
| checkout: has its usual count for the peak | 1.94 s | 5.80 s | 9.18 s | 778 nodes |
| checkout: one clone, from order to first answer | 23 ms | 85 ms | 1,059 ms | 6518 clones |

## Processor time

| All 1600 cores | Up to the 90%: 6.0 s | The whole window | For each request |
|---|---|---|---|
| Instances | 18.2% | 19.1% | 373 µs |
| Nodes, with etcd | 12.8% | 16.6% | 324 µs |
| The lab's generator and checker | 8.78% | 9.35% | 182 µs |
| The kernel, sending, and other programs | 2.63% | 4.6% | 90 µs |
| Waiting for the disk | 0.00156% | 0.00477% | 0 µs |
| Withheld by the host | 22.7% | 21.8% | 426 µs |
| Idle: waiting for buyers, for other nodes, or in a handler's own wait | 34.9% | 28.5% | 557 µs |

The kernel's work within a process's own calls counts with that process.

Nodes forwarded 18% of the requests that entered at them.

## The lost requests

| Why | Requests | Of the lost |
|---|---|---|
| answered from replaced data | 2,467,289 | 86.7% |
| overloaded | 271,770 | 9.55% |
| answered late | 103,618 | 3.64% |
| sent late by the generator | 3,755 | 0.132% |
| node_lost | 2 | 0.0000703% |

They entered at 200 machines. 97 of those had 90% of them, and 22 had half.

They entered at 800 nodes. 360 of those had 90% of them.

Nodes by reason: waiting, 241; starved, 118; more work, 1.

| Node | Of the lost | Why | Entered | Forwarded | Ran | CPU, s | Waited for a core, s | Withheld |
|---|---|---|---|---|---|---|---|---|
| s34-n7 | 0.486% | waiting: for buyers, rights or other nodes | 29,160 | 32.2% | 10,546 | 10.7 | 15.0 | 23.7% |
| s34-n6 | 0.37% | waiting: for buyers, rights or other nodes | 27,822 | 46.2% | 8,383 | 9.6 | 12.4 | 26.1% |
| s34-n5 | 0.353% | waiting: for buyers, rights or other nodes | 26,603 | 44.1% | 10,030 | 10.7 | 13.6 | 24.9% |
| s34-n4 | 0.305% | waiting: for buyers, rights or other nodes | 25,087 | 45.2% | 10,192 | 10.4 | 12.8 | 25.2% |
| s18-n5 | 0.227% | starved: by its host | 18,747 | 59% | 2,691 | 7.6 | 13.0 | 50.6% |
| s18-n4 | 0.176% | starved: by its host | 15,898 | 55.2% | 3,500 | 7.7 | 13.4 | 51% |
| s18-n6 | 0.148% | starved: by its host | 16,328 | 66.4% | 2,611 | 7.2 | 13.1 | 51.1% |
| s18-n7 | 0.148% | starved: by its host | 15,402 | 67.8% | 1,855 | 6.4 | 15.4 | 50.3% |
| s34-n0 | 0.135% | starved: by its host | 5,364 | 27.4% | 723 | 7.2 | 21.6 | 62.6% |
| s16-n9 | 0.125% | starved: by its host | 14,233 | 48% | 5,202 | 8.1 | 13.9 | 51.1% |
| The median node |  |  | 17,128 | 13.6% | 17,055 | 11.6 | 14.3 | 18.6% |

## Why the last were last

The slowest phase was "checkout: has its usual count for the peak". This is its last tenth.

Nodes by reason: waiting, 77; starved, 1.

| Node | Done | Why | Entered | Forwarded | Ran | CPU, s | Waited for a core, s | Withheld |
|---|---|---|---|---|---|---|---|---|
| s23-n9 | 9.18 s | waiting: for buyers, rights or other nodes | 16,042 | 13.2% | 17,398 | 11.1 | 14.2 | 34.1% |
| s4-n21 | 9.15 s | waiting: for buyers, rights or other nodes | 19,847 | 8.38% | 20,279 | 15.4 | 15.2 | 8.81% |
| s24-n1 | 9.14 s | waiting: for buyers, rights or other nodes | 20,995 | 14.6% | 20,771 | 13.9 | 16.7 | 18.6% |
| s3-n1 | 9.12 s | waiting: for buyers, rights or other nodes | 17,851 | 12.4% | 18,810 | 12.2 | 13.2 | 10.3% |
| s15-n4 | 9.09 s | waiting: for buyers, rights or other nodes | 14,701 | 12% | 16,790 | 11.8 | 14.6 | 20.3% |
| s31-n6 | 9.05 s | waiting: for buyers, rights or other nodes | 18,148 | 8.54% | 22,989 | 12.8 | 15.0 | 19.9% |
| s15-n3 | 9.04 s | waiting: for buyers, rights or other nodes | 15,950 | 5.3% | 21,284 | 10.4 | 9.9 | 5.72% |
| s31-n4 | 8.97 s | waiting: for buyers, rights or other nodes | 19,708 | 10.3% | 22,794 | 12.8 | 13.9 | 22.2% |
| s21-n9 | 8.89 s | waiting: for buyers, rights or other nodes | 16,832 | 4.93% | 20,613 | 11.6 | 9.9 | 15.3% |
| s26-n2 | 8.69 s | waiting: for buyers, rights or other nodes | 21,894 | 21.5% | 25,773 | 14.3 | 13.5 | 6.84% |
| The median node |  |  | 17,128 | 13.6% | 17,055 | 11.6 | 14.3 | 18.6% |
