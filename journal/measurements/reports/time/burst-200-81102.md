# Where the time goes: burst-200

Policy forktree, standby evicted, seed 81102; 200 nodes in 40 sites; 200 machines of 8 cores, 31 GB of memory. Figures cover the scored window, from 1 to 11 s, and times count from its start.

## The result and the limit

|  | Measured | The limit |
|---|---|---|
| Lost, of 7,790,248 requests | 42.8% | 32.3% |
| checkout: the typical request; the slowest 1% | 13.9 ms; 221 ms | 3 ms |
| checkout: the most instances | 3,984 | 2,340 |

The limit supposes that no request waits or travels, and that an instance starts in no time. 2,521,200 requests are then more than the instances can serve: checkout may have 4000 instances at a concurrency of 1, on its 2 holders alone for the 3.26 s that a bare copy of 627 MB takes. 0 more reach dead or frozen nodes in the 100ms before a client leaves them. The limit leaves out the cores, of which the run left 33.9% idle.

## Phases

Buyers come at nine tenths of their highest rate from 0.1 s.

| Phase | Half of the nodes | 90% | The last | Of |
|---|---|---|---|---|
| checkout: has the first byte of its copy | 0.32 s | 0.48 s | 1.28 s | 198 nodes |
| checkout: has the whole image | 4.77 s | 8.52 s | over 10 s | 198 nodes |
| checkout: has a ready instance | 4.61 s | 8.60 s | over 10 s | 200 nodes |
| checkout: has its usual count for the peak | 4.55 s | 4.92 s | 5.00 s | 120 nodes |
| checkout: one clone, from order to first answer | 28.8 ms | 119 ms | 480 ms | 1021 clones |

## Processor time

| All 1600 cores | Up to the 90%: 9.0 s | The whole window | For each request |
|---|---|---|---|
| Instances | 9.76% | 10.8% | 221 µs |
| Nodes, with etcd | 15.3% | 14.8% | 304 µs |
| The lab's generator and checker | 4.56% | 4.54% | 93 µs |
| The kernel, sending, and other programs | 7.43% | 6.86% | 141 µs |
| Waiting for the disk | 0.0128% | 0.0123% | 0 µs |
| Withheld by the host | 29.3% | 29.1% | 599 µs |
| Idle: waiting for buyers, for other nodes, or in a handler's own wait | 33.6% | 33.9% | 695 µs |

The kernel's work within a process's own calls counts with that process.

Nodes forwarded 13% of the requests that entered at them.

## The lost requests

| Why | Requests | Of the lost |
|---|---|---|
| overloaded | 3,278,099 | 98.3% |
| sent late by the generator | 42,113 | 1.26% |
| answered late | 15,610 | 0.468% |

They entered at 200 machines. 170 of those had 90% of them, and 86 had half.

They entered at 200 nodes. 170 of those had 90% of them.

Nodes by reason: waiting, 154; starved, 16.

| Node | Of the lost | Why | Entered | Forwarded | Ran | CPU, s | Waited for a core, s | Withheld |
|---|---|---|---|---|---|---|---|---|
| s28-n0 | 1.07% | waiting: for an image from s20-n2, and then for rights or buyers | 63,600 | 23.3% | 16,115 | 23.4 | 25.7 | 26.3% |
| s26-n0 | 0.806% | waiting: for an image from s38-n1, and then for rights or buyers | 60,676 | 4.72% | 39,476 | 26.7 | 21.4 | 13.6% |
| s34-n0 | 0.779% | waiting: for an image from s38-n1, and then for rights or buyers | 31,338 | 16.4% | 624 | 16.6 | 31.8 | 52.3% |
| s27-n1 | 0.747% | waiting: for an image from s26-n0, and then for rights or buyers | 57,074 | 13% | 25,611 | 21.8 | 20.3 | 30.7% |
| s11-n0 | 0.74% | waiting: for an image from s0-n8, and then for rights or buyers | 49,562 | 44.8% | 4,032 | 14.8 | 26.7 | 45.8% |
| s12-n2 | 0.695% | waiting: for an image from s25-n0, and then for rights or buyers | 43,531 | 22.3% | 13,702 | 17.7 | 30.9 | 42.5% |
| s29-n0 | 0.679% | waiting: for an image from s17-n0, and then for rights or buyers | 44,582 | 19.6% | 13,922 | 15.7 | 21.1 | 44.5% |
| s12-n0 | 0.677% | waiting: for an image from s9-n1, and then for rights or buyers | 47,032 | 9.79% | 25,644 | 23.0 | 19.2 | 19% |
| s24-n1 | 0.669% | waiting: for an image from s17-n2, and then for rights or buyers | 48,331 | 8.98% | 24,633 | 27.7 | 29.6 | 22.7% |
| s16-n1 | 0.668% | waiting: for an image from s1-n6, and then for rights or buyers | 45,826 | 11.9% | 19,122 | 20.7 | 25.3 | 35.5% |
| The median node |  |  | 39,743 | 6.5% | 24,999 | 22.0 | 21.4 | 27.6% |

## Why the last were last

The slowest phase was "checkout: has a ready instance". This is its last tenth.

Nodes by reason: starved, 17; waiting, 3.

| Node | Done | Why | Entered | Forwarded | Ran | CPU, s | Waited for a core, s | Withheld |
|---|---|---|---|---|---|---|---|---|
| s0-n1 | over 10 s | starved: by its host | 16,868 | 73.4% | 0 | 7.6 | 19.1 | 65.9% |
| s0-n27 | over 10 s | starved: by its host | 22,257 | 70% | 0 | 7.8 | 19.3 | 63.2% |
| s11-n2 | over 10 s | starved: by its host | 21,397 | 58.9% | 0 | 7.4 | 18.4 | 70% |
| s12-n3 | over 10 s | starved: by its host | 29,562 | 62.4% | 0 | 9.4 | 20.4 | 62.3% |
| s2-n4 | over 10 s | starved: by its host | 25,203 | 43.9% | 0 | 8.9 | 20.6 | 60.4% |
| s28-n1 | over 10 s | starved: by its host | 22,265 | 18% | 0 | 12.1 | 29.9 | 61.8% |
| s4-n2 | over 10 s | starved: by its host | 18,724 | 55% | 0 | 8.3 | 19.8 | 65.7% |
| s4-n4 | over 10 s | starved: by its host | 41,467 | 56.5% | 0 | 9.5 | 21.5 | 58.4% |
| s4-n8 | over 10 s | starved: by its host | 41,083 | 55.7% | 0 | 10.9 | 24.1 | 55.8% |
| s6-n2 | over 10 s | starved: by its host | 33,762 | 65.1% | 0 | 9.3 | 22.5 | 60.3% |
| The median node |  |  | 39,743 | 6.5% | 24,999 | 22.0 | 21.4 | 27.6% |

## The last images

| Node | Began | Withheld | Its copy |
|---|---|---|---|
| s11-n2 | 0.42 s | 70% | half in 8.72 s, 90% in 13.09, all in 13.81; waited 13.31 for peers to send, 0.00 for sources to send, 0.15 for either to have more, 0.34 for a core; from s11-n3 35%, s11-n1 31%, s11-n0 29%, s10-n4 1% (6 parents, 295 dials, 101% in all); a fault took 50.4ms |
| s4-n2 | 0.42 s | 65.7% | half in 8.24 s, 90% in 12.52, all in 13.78; waited 12.71 for peers to send, 0.07 for sources to send, 0.50 for either to have more, 0.50 for a core; from s4-n7 15%, s4-n6 13%, s4-n5 13%, s4-n0 12% (12 parents, 37 dials, 101% in all); a fault took 44ms |
| s9-n4 | 0.22 s | 66.5% | half in 8.43 s, 90% in 12.20, all in 12.92; waited 11.78 for peers to send, 0.26 for sources to send, 0.46 for either to have more, 0.43 for a core; from s9-n1 27%, s9-n0 24%, s9-n3 23%, s9-n2 20% (9 parents, 31 dials, 102% in all); a fault took 42.6ms |
| s0-n1 | 1.13 s | 65.9% | half in 6.74 s, 90% in 10.74, all in 11.48; waited 11.24 for peers to send, 0.00 for sources to send, 0.06 for either to have more, 0.18 for a core; from s0-n30 17%, s0-n2 15%, s0-n20 14%, s0-n3 14% (12 parents, 85 dials, 102% in all) |
| s28-n1 | 0.62 s | 61.8% | half in 6.92 s, 90% in 10.33, all in 11.03; waited 8.78 for peers to send, 1.12 for sources to send, 0.21 for either to have more, 0.92 for a core; from s28-n0 21%, s29-n1 8%, s18-n2 8%, s19-n0 7% (15 parents, 21 dials, 102% in all); a fault took 196.5ms |
| s0-n27 | 0.68 s | 63.2% | half in 4.43 s, 90% in 9.35, all in 10.69; waited 10.30 for peers to send, 0.10 for sources to send, 0.09 for either to have more, 0.20 for a core; from s0-n3 15%, s0-n9 14%, s0-n19 14%, s0-n30 13% (11 parents, 216 dials, 105% in all) |
| s7-n1 | 0.32 s | 65% | half in 6.86 s, 90% in 9.56, all in 10.36; waited 9.78 for peers to send, 0.00 for sources to send, 0.22 for either to have more, 0.34 for a core; from s7-n5 20%, s7-n2 20%, s7-n3 17%, s7-n4 15% (12 parents, 28 dials, 102% in all); a fault took 70.1ms |
| s6-n4 | 0.17 s | 61.5% | half in 4.29 s, 90% in 9.12, all in 10.41; waited 9.30 for peers to send, 0.06 for sources to send, 0.59 for either to have more, 0.46 for a core; from s6-n1 19%, s6-n3 18%, s6-n0 17%, s6-n6 16% (14 parents, 218 dials, 101% in all); a fault took 25.4ms |
| s6-n2 | 0.33 s | 60.3% | half in 5.89 s, 90% in 9.27, all in 10.19; waited 9.32 for peers to send, 0.23 for sources to send, 0.45 for either to have more, 0.19 for a core; from s6-n6 19%, s6-n0 18%, s6-n3 16%, s6-n5 15% (10 parents, 23 dials, 101% in all); a fault took 26.3ms |
| s12-n3 | 0.17 s | 62.3% | half in 4.99 s, 90% in 8.81, all in 9.84; waited 7.92 for peers to send, 1.23 for sources to send, 0.27 for either to have more, 0.42 for a core; from s12-n1 29%, s12-n0 26%, s12-n2 15%, s10-n3 8% (11 parents, 29 dials, 103% in all); a fault took 86.6ms |
| The median, s0-n10 | 0.18 s | 20.8% | half in 3.32 s, 90% in 4.34, all in 4.58; waited 2.62 for peers to send, 1.46 for sources to send, 0.33 for either to have more, 0.17 for a core; from s0-n32 7%, s0-n26 6%, s0-n33 6%, s0-n8 6% (29 parents, 34 dials, 101% in all); a fault took 85.7ms |
