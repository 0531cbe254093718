# Where the time goes: reprice-292

Policy forktree, standby on, seed 84303; 292 nodes in 40 sites; 292 parts of 73 machines, each of 2 cores, 31 GB of memory. Figures cover the scored window, from 4 to 20 s, and times count from its start.

## The result and the limit

|  | Measured | The limit |
|---|---|---|
| Lost, of 4,785,584 requests | 0.522% | 0% |
| checkout: the typical request; the slowest 1% | 8.12 ms; 162 ms | 3 ms |
| checkout: the most instances | 1,458 | 986 |

The limit supposes that no request waits or travels, and that an instance starts in no time. 0 requests are then more than the instances can serve: checkout may have 1460 instances at a concurrency of 1. 0 more reach dead or frozen nodes in the 100ms before a client leaves them. The limit leaves out the cores, of which the run left 40.4% idle.

## Phases

Buyers come at nine tenths of their highest rate from 2.7 s.

| Phase | Half of the nodes | 90% | The last | Of |
|---|---|---|---|---|
| checkout: has a ready instance | at once | 0.52 s | 0.77 s | 292 nodes |
| checkout: has its usual count for the peak | 2.12 s | 5.55 s | 8.97 s | 287 nodes |
| checkout: one clone, from order to first answer | 16.3 ms | 64.8 ms | 718 ms | 3714 clones |

## Processor time

| All 584 cores | Up to the 90%: 6.0 s | The whole window | For each request |
|---|---|---|---|
| Instances | 16.6% | 17.9% | 350 µs |
| Nodes, with etcd | 20% | 16.7% | 326 µs |
| The lab's generator and checker | 7.89% | 8.24% | 161 µs |
| The kernel, sending, and other programs | 4.06% | 2.51% | 49 µs |
| Waiting for the disk | 0.0108% | 0.106% | 2 µs |
| Withheld by the host | 12.6% | 14.1% | 275 µs |
| Idle: waiting for buyers, for other nodes, or in a handler's own wait | 38.8% | 40.4% | 790 µs |

The kernel's work within a process's own calls counts with that process.

Nodes forwarded 13.8% of the requests that entered at them.

## The lost requests

| Why | Requests | Of the lost |
|---|---|---|
| overloaded | 19,191 | 76.8% |
| answered late | 5,192 | 20.8% |
| sent late by the generator | 473 | 1.89% |
| answered from replaced data | 128 | 0.512% |

They entered at 47 machines. 11 of those had 90% of them, and 3 had half.

They entered at 151 nodes. 36 of those had 90% of them.

Nodes by reason: starved, 27; waiting, 8; more work, 1.

| Node | Of the lost | Why | Entered | Forwarded | Ran | CPU, s | Waited for a core, s | Withheld |
|---|---|---|---|---|---|---|---|---|
| s11-n3 | 8.31% | starved: by its host | 26,652 | 78.6% | 4,219 | 9.0 | 20.0 | 44.9% |
| s11-n0 | 7.97% | starved: by its host | 27,025 | 72.8% | 6,153 | 10.7 | 19.1 | 42.4% |
| s18-n3 | 6.52% | starved: by its host | 17,911 | 77.2% | 3,117 | 10.8 | 18.9 | 37.5% |
| s11-n1 | 5.73% | starved: by its host | 27,279 | 72.7% | 6,673 | 10.5 | 19.4 | 44.1% |
| s18-n2 | 5.68% | starved: by its host | 18,459 | 71.6% | 4,768 | 11.8 | 17.8 | 36.6% |
| s18-n1 | 5.27% | starved: by its host | 19,016 | 67.5% | 5,680 | 12.6 | 17.9 | 35.8% |
| s6-n0 | 5% | starved: by its host | 16,386 | 61.9% | 5,799 | 11.5 | 20.2 | 42.3% |
| s11-n2 | 4.82% | starved: by its host | 27,165 | 74.3% | 6,317 | 10.3 | 18.9 | 43.6% |
| s18-n0 | 4.8% | starved: by its host | 19,096 | 72.6% | 4,942 | 12.9 | 17.5 | 35.3% |
| s22-n1 | 4.13% | waiting: for buyers, rights or other nodes | 16,167 | 12% | 20,366 | 13.6 | 12.2 | 1.87% |
| The median node |  |  | 17,009 | 5.25% | 17,555 | 11.3 | 10.6 | 8.76% |

## Why the last were last

The slowest phase was "checkout: has its usual count for the peak". This is its last tenth.

Nodes by reason: waiting, 24; starved, 5.

| Node | Done | Why | Entered | Forwarded | Ran | CPU, s | Waited for a core, s | Withheld |
|---|---|---|---|---|---|---|---|---|
| s2-n16 | 8.97 s | starved: by its host | 16,118 | 6.55% | 16,393 | 12.6 | 15.3 | 21.3% |
| s10-n7 | 8.64 s | waiting: for buyers, rights or other nodes | 12,949 | 12% | 12,760 | 9.8 | 10.6 | 17.2% |
| s5-n6 | 7.37 s | waiting: for buyers, rights or other nodes | 16,815 | 2.84% | 19,877 | 10.9 | 7.6 | 7.94% |
| s19-n0 | 7.25 s | waiting: for buyers, rights or other nodes | 17,295 | 10.3% | 20,485 | 15.0 | 16.2 | 9.41% |
| s19-n3 | 6.96 s | waiting: for buyers, rights or other nodes | 18,443 | 9.98% | 21,616 | 14.9 | 16.7 | 9% |
| s5-n5 | 6.95 s | waiting: for buyers, rights or other nodes | 16,765 | 2.47% | 19,925 | 11.1 | 7.7 | 7.69% |
| s5-n3 | 6.51 s | waiting: for buyers, rights or other nodes | 16,623 | 2.96% | 19,128 | 12.3 | 12.0 | 7.12% |
| s5-n4 | 6.50 s | waiting: for buyers, rights or other nodes | 16,871 | 2.1% | 20,138 | 10.7 | 6.8 | 7.81% |
| s17-n0 | 6.50 s | waiting: for buyers, rights or other nodes | 19,078 | 3.88% | 19,586 | 13.8 | 13.6 | 16.9% |
| s5-n2 | 6.17 s | waiting: for buyers, rights or other nodes | 16,089 | 3.47% | 18,807 | 12.3 | 10.2 | 7.38% |
| The median node |  |  | 17,009 | 5.25% | 17,555 | 11.3 | 10.6 | 8.76% |
