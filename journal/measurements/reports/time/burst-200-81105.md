# Where the time goes: burst-200

Policy forktree, standby evicted, seed 81105; 200 nodes in 40 sites; 200 machines of 8 cores, 31 GB of memory. Figures cover the scored window, from 1 to 11 s, and times count from its start.

## The result and the limit

|  | Measured | The limit |
|---|---|---|
| Lost, of 7,792,600 requests | 37.8% | 25.5% |
| checkout: the typical request; the slowest 1% | 5.65 ms; 213 ms | 3 ms |
| checkout: the most instances | 3,933 | 2,340 |

The limit supposes that no request waits or travels, and that an instance starts in no time. 1,986,400 requests are then more than the instances can serve: checkout may have 4000 instances at a concurrency of 1, on its 2 holders alone for the 2.61 s that a bare copy of 627 MB takes. 0 more reach dead or frozen nodes in the 100ms before a client leaves them. The limit leaves out the cores, of which the run left 41.6% idle.

## Phases

Buyers come at nine tenths of their highest rate from 0.1 s.

| Phase | Half of the nodes | 90% | The last | Of |
|---|---|---|---|---|
| checkout: has the first byte of its copy | 0.36 s | 0.48 s | 1.10 s | 198 nodes |
| checkout: has the whole image | 4.33 s | 6.73 s | over 10 s | 198 nodes |
| checkout: has a ready instance | 3.94 s | 6.75 s | over 10 s | 200 nodes |
| checkout: has its usual count for the peak | 3.97 s | 4.73 s | 5.00 s | 160 nodes |
| checkout: one clone, from order to first answer | 23.7 ms | 95.5 ms | 498 ms | 1167 clones |

## Processor time

| All 1600 cores | Up to the 90%: 7.0 s | The whole window | For each request |
|---|---|---|---|
| Instances | 8.29% | 11.5% | 237 µs |
| Nodes, with etcd | 16.7% | 14.5% | 297 µs |
| The lab's generator and checker | 4.54% | 4.47% | 92 µs |
| The kernel, sending, and other programs | 9.16% | 6.74% | 138 µs |
| Waiting for the disk | 0.0139% | 0.0114% | 0 µs |
| Withheld by the host | 21.7% | 21.1% | 434 µs |
| Idle: waiting for buyers, for other nodes, or in a handler's own wait | 39.5% | 41.6% | 855 µs |

The kernel's work within a process's own calls counts with that process.

Nodes forwarded 10.1% of the requests that entered at them.

## The lost requests

| Why | Requests | Of the lost |
|---|---|---|
| overloaded | 2,925,752 | 99.4% |
| answered late | 9,734 | 0.331% |
| sent late by the generator | 8,262 | 0.281% |

They entered at 200 machines. 172 of those had 90% of them, and 89 had half.

They entered at 200 nodes. 172 of those had 90% of them.

Nodes by reason: waiting, 132; starved, 40.

| Node | Of the lost | Why | Entered | Forwarded | Ran | CPU, s | Waited for a core, s | Withheld |
|---|---|---|---|---|---|---|---|---|
| s26-n1 | 0.777% | waiting: for an image from s2-n1, and then for rights or buyers | 51,895 | 1.25% | 29,990 | 21.7 | 9.3 | 6.55% |
| s32-n0 | 0.712% | waiting: for an image from s25-n0, and then for rights or buyers | 46,179 | 1.43% | 30,082 | 22.2 | 8.1 | 6.55% |
| s28-n0 | 0.629% | waiting: for an image from s1-n18, and then for rights or buyers | 41,900 | 5.19% | 21,575 | 27.1 | 23.5 | 19.4% |
| s21-n0 | 0.626% | waiting: for an image from s31-n1, and then for rights or buyers | 46,128 | 5.08% | 34,536 | 21.1 | 7.4 | 2.66% |
| s30-n1 | 0.622% | waiting: for an image from s13-n0, and then for rights or buyers | 41,892 | 5.86% | 22,027 | 23.8 | 18.4 | 28% |
| s31-n0 | 0.617% | starved: by its host | 38,029 | 6.91% | 18,662 | 19.9 | 21.3 | 37.8% |
| s39-n1 | 0.615% | waiting: for an image from s31-n1, and then for rights or buyers | 38,105 | 2.49% | 21,066 | 27.3 | 19.9 | 13.9% |
| s25-n1 | 0.611% | waiting: for an image from s16-n0, and then for rights or buyers | 47,953 | 1.72% | 31,619 | 24.3 | 24.3 | 28.2% |
| s25-n0 | 0.61% | waiting: for an image from s33-n1, and then for rights or buyers | 47,866 | 1.31% | 32,051 | 23.9 | 13.4 | 21% |
| s21-n2 | 0.608% | starved: by its host | 35,180 | 39% | 4,893 | 12.9 | 26.8 | 59.1% |
| The median node |  |  | 39,560 | 2.63% | 27,225 | 21.3 | 14.6 | 16% |

## Why the last were last

The slowest phase was "checkout: has a ready instance". This is its last tenth.

Nodes by reason: starved, 19; waiting, 1.

| Node | Done | Why | Entered | Forwarded | Ran | CPU, s | Waited for a core, s | Withheld |
|---|---|---|---|---|---|---|---|---|
| s0-n15 | over 10 s | starved: by its host | 17,114 | 62.6% | 0 | 11.1 | 23.9 | 55.3% |
| s0-n16 | over 10 s | starved: by its host | 30,366 | 70.2% | 0 | 10.4 | 22.9 | 55.2% |
| s0-n23 | over 10 s | starved: by its host | 31,676 | 68.1% | 0 | 9.3 | 19.6 | 60.1% |
| s0-n27 | over 10 s | starved: by its host | 26,950 | 57.4% | 0 | 8.5 | 21.7 | 62.5% |
| s0-n30 | over 10 s | starved: by its host | 30,740 | 75.2% | 0 | 7.8 | 19.8 | 65% |
| s0-n32 | over 10 s | starved: by its host | 33,187 | 63.6% | 0 | 8.5 | 21.4 | 58.9% |
| s15-n2 | over 10 s | starved: by its host | 28,050 | 67.9% | 0 | 9.8 | 20.1 | 57.8% |
| s9-n4 | 9.39 s | starved: by its host | 39,342 | 57.3% | 144 | 11.6 | 18.8 | 53.1% |
| s21-n1 | 8.78 s | starved: by its host | 26,930 | 52.5% | 475 | 9.3 | 20.2 | 63.4% |
| s5-n5 | 8.72 s | starved: by its host | 30,048 | 64.2% | 1,597 | 9.4 | 21.9 | 61.4% |
| The median node |  |  | 39,560 | 2.63% | 27,225 | 21.3 | 14.6 | 16% |

## The last images

| Node | Began | Withheld | Its copy |
|---|---|---|---|
| s0-n15 | 0.84 s | 55.3% | half in 10.07 s, 90% in 13.04, all in 14.50; waited 13.90 for peers to send, 0.00 for sources to send, 0.15 for either to have more, 0.44 for a core; from s0-n4 15%, s0-n6 14%, s0-n9 13%, s0-n32 13% (12 parents, 254 dials, 104% in all) |
| s0-n27 | 0.85 s | 62.5% | half in 7.02 s, 90% in 11.31, all in 11.83; waited 11.36 for peers to send, 0.27 for sources to send, 0.03 for either to have more, 0.16 for a core; from s0-n4 21%, s0-n6 15%, s0-n9 14%, s0-n16 11% (11 parents, 308 dials, 102% in all) |
| s0-n30 | 0.86 s | 65% | half in 6.48 s, 90% in 10.84, all in 11.65; waited 11.27 for peers to send, 0.18 for sources to send, 0.11 for either to have more, 0.07 for a core; from s0-n6 20%, s0-n9 18%, s0-n4 17%, s0-n32 12% (11 parents, 29 dials, 104% in all) |
| s0-n23 | 0.79 s | 60.1% | half in 4.62 s, 90% in 9.78, all in 10.28; waited 9.10 for peers to send, 1.01 for sources to send, 0.02 for either to have more, 0.15 for a core; from s0-n9 21%, s0-n4 18%, s0-n6 17%, s0-n32 10% (13 parents, 31 dials, 103% in all) |
| s0-n16 | 0.85 s | 55.2% | half in 5.26 s, 90% in 8.91, all in 9.80; waited 9.13 for peers to send, 0.46 for sources to send, 0.06 for either to have more, 0.14 for a core; from s0-n4 25%, s0-n6 20%, s0-n9 17%, s0-n32 7% (13 parents, 79 dials, 103% in all) |
| s0-n32 | 0.74 s | 58.9% | half in 4.16 s, 90% in 8.87, all in 9.66; waited 8.51 for peers to send, 1.01 for sources to send, 0.03 for either to have more, 0.10 for a core; from s0-n4 21%, s0-n6 19%, s0-n9 15%, s0-n23 7% (15 parents, 29 dials, 104% in all) |
| s21-n1 | 0.29 s | 63.4% | half in 3.49 s, 90% in 7.73, all in 8.48; waited 6.13 for peers to send, 1.71 for sources to send, 0.43 for either to have more, 0.21 for a core; from s21-n0 37%, s21-n2 25%, s28-n0 9%, s10-n0 7% (12 parents, 23 dials, 104% in all); a fault took 50.2ms |
| s15-n2 | 0.27 s | 57.8% | half in 4.91 s, 90% in 7.80, all in 8.44; waited 7.57 for peers to send, 0.40 for sources to send, 0.37 for either to have more, 0.09 for a core; from s15-n1 27%, s15-n0 25%, s15-n3 21%, s11-n3 8% (12 parents, 32 dials, 102% in all); a fault took 45.7ms |
| s5-n5 | 0.54 s | 61.4% | half in 4.16 s, 90% in 6.92, all in 7.63; waited 7.24 for peers to send, 0.00 for sources to send, 0.34 for either to have more, 0.06 for a core; from s5-n7 20%, s5-n0 18%, s5-n6 15%, s5-n3 13% (12 parents, 23 dials, 101% in all); a fault took 29.8ms |
| s3-n3 | 0.61 s | 53.2% | half in 4.29 s, 90% in 7.03, all in 7.31; waited 7.17 for peers to send, 0.00 for sources to send, 0.10 for either to have more, 0.04 for a core; from s3-n0 12%, s3-n1 11%, s3-n5 11%, s3-n9 11% (16 parents, 24 dials, 102% in all); a fault took 34.7ms |
| The median, s17-n0 | 0.11 s | 15.5% | half in 2.40 s, 90% in 3.79, all in 4.20; waited 1.14 for peers to send, 2.38 for sources to send, 0.67 for either to have more, 0.00 for a core; from s17-n1 29%, s17-n2 16%, s8-n0 8%, s28-n1 6% (17 parents, 21 dials, 105% in all); a fault took 108.8ms |
