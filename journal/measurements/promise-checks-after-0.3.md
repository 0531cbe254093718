# Promise checks after 0.3

A model tested the core from outside, at a219218a. Nodes were unchanged processes, each in a network namespace. All runs shared
three cores of a busy machine, often with another cluster, so no time here is a measure of speed.

## Random runs

They use a copy of the [outside checker](promise-checks.md), and its shop: seven nodes, and five functions that call each other and
stream, while named tokens release them. The copy adds rounds of only cut links, of only drains, and of both. In those, streams
last up to 19 s. It also judges a stream that never leaves its node while links are cut. It judges no further promise: these runs
had cases of 66.

| Scenario | Seed | Requests, calls and streams | Faults | Commands | Verdict |
|---|---|---|---|---|---|
| `shop-cuts` | 100001 | 15,222 | 25 | 124 | Failed: A |
| `shop-long-drains` | 100001 | 17,415 | 12 | 147 | Failed: A, and B for 1 stream |
| `shop`, with the race detector | 100003 | 49,581 | 11 | 89 | Failed: A and D |
| `shop-cut-drains` | 100005 | 18,091 | 17 | 132 | Failed: A, B for 3 streams, and C for 19 |
| `shop-cut-drains` | 100006 | 14,399 | 12 | 125 | Failed: A |

Seven faults of each run are short freezes in the set-up.

- **A.** A `scale` that fails is in the audit log as `done`. This was known.
- **B.** A sound instance was retired because "its revision was replaced 41s ago", or 44 s, and its streams lost their grace.
  `owesGrace` does not list that reason. This had been predicted by reading.
- **C.** Instances that had run past their timeout lost their streams, as documented. See below.
- **D.** Seven such nodes swamped the cores. 20 answers were late, 5 requests failed and 18 streams were cut with no fault on, and a
  valid token was refused once. Two functions' renewals fell behind, and a deploy was still going after 200 s. None was traced, so
  this run says nothing of times. The detector reported no race.

| Held in all five | Cases |
|---|---|
| Each answer is one snapshot's | 209,738 |
| One response or an explicit error | 74,110 |
| A request runs at most once; a refused one has not run | 57,243; 7,533 |
| Calls keep those promises | 157,680 |
| A drain causes no 502 or 503. A 429 passes, so this misses J1000 to J1002 | 16,828 |
| The quota is never exceeded | 2,465 |
| Streams have their own bytes; a failed one never ends cleanly | 1,890; 385 |
| A revoked token is refused; also by a node that missed the revocation | 1,088; 86 |
| Audit entries outlive their nodes | 7,112 |

## The judge's excuse for cut streams

The judge excused any cut within a second of a 504 of the same function. That is too wide. One Node.js replica had an event
stream, with `timeout: 2s`:

| Requests that timed out together | Rights on its node | The stream |
|---|---|---|
| 1, 2 or 3 | 1 | went on |
| 8 | 1 | was cut at once |
| 8 | 3 | got its `stream_grace` |

An instance with streams fails only at the eighth miss in a row, or if it then misses a probe of 500 ms. The checker's cycle of 19
calls can put many on one instance, while its client sees one 504. In seed 100005, each of the four instances under C began to lose
its streams within 0.1 s of such a 504.

All runs but the last had no excuse. The last excuses a cut only if that very instance ended with "the function ran past its
timeout".

## Chosen cases

| Case | Verdict |
|---|---|
| SIGTERM with a forwarded stream open | [J1000](../bugs/bug-j1000-stream-strands-a-right.md), 3 of 3 runs |
| A drain whose successors cannot start | [J1001](../bugs/bug-j1001-drain-with-no-successor.md), 3 of 3; one more failed in its set-up |
| A drain with a stream, at a quota of 1 | [J1002](../bugs/bug-j1002-stream-holds-the-last-right-at-a-drain.md), 2 of 2 |
| `/readyz` on a cut-off node with a private function | [J1003](../bugs/bug-j1003-private-function-keeps-a-cut-off-node-ready.md), 3 of 3 |
| Commands whose first node is cut off | [J1004](../bugs/bug-j1004-scale-believes-a-cut-off-node.md) and [J1005](../bugs/bug-j1005-cut-off-node-ends-a-new-tokens-commands.md), 3 of 3 each |
| Six drains of an only replica that takes 3 s to start; in three, a lower priority filled all room | Held: none of 546 requests lost |
| Four sites of one node, drained in turn, with calls entering at a drained one | Held: none of 163 lost |
| A drain with `min: 0` and little traffic, twice | Held: none of 18 lost. The first script then failed; see the leads |
| A revocation that a cut, a frozen and a dead node miss; then no quorum, and a restart of all with one empty disk | Held in 3 runs: the token never worked, and all 48 confirmed scales were in the audit log. See the leads |
| With the race detector: the four sites, one of those revocations, and SIGTERM with a stream | No race was reported. The last showed J1000 and J1002 |

Each bug's script passed with its trigger left out.

## Leads

- One of 16 refusals had no audit entry, when all nodes were killed just after it without etcd, and one disk was emptied. By
  reading, a node confirms an adopted entry half a second before it saves it. With a pause of 2 s, none of 32 was lost.
- A cut-off node records its refusals of valid tokens as it does uses of ended ones. By reading, they use up the same allowance,
  and so can hide a revoked token's use.
- Once, with `min: 0` and `idle: 5m`, no instance was ready some seconds after a drain and a resume. A second try kept it.
- Once, SIGTERM to a voter of a healthy cluster logged that both other voters did not answer.
- Not tried: a drain while an image needs over 10 s to arrive, and `/readyz` on a node that runs a caller but reaches no callee.

## Seed 136001, at 0632ee54

Faults lasted 90 s. Other test clusters swamped the six cores for part of the time, so `shop-long-drains` says nothing of speed.

| Scenario | Requests | Faults | Commands | Verdict |
|---|---|---|---|---|
| `faults` | 54,798 | 28 | 117 | Held |
| `shop` | 15,635 | 26 | 128 | Held |
| `shop-long-drains` | 18,190 | 11 | 131 | Held |
| `churn`, `shop-cut-drains`, `drains` | | | | None: the check was stopped to free the cores, after 195, 32 and 0 s of them |

## Seeds from 150001, at 675cce2a

A model ran these on five cores, mostly beside other clusters. Random faults lasted 90 s. `shop` and `shop-calm` were not run.

| Scenario | Seed | Requests | Faults | Commands | Verdict |
|---|---|---|---|---|---|
| `churn` | 150001 | 30,217 | 16 | 94 | Held |
| `clocks` | 150002 | 0 | 6 | 22 | Held |
| `commands` | 150001 | 1,328 | 1 | 18 | Held |
| `disks` | 150002 | 1,277 | 21 | 10 | Held |
| `doomed` | 150002 | 4,323 | 2 | 4 | Held |
| `drains` | 150001 | 8,158 | 10 | 9 | Held |
| `etcd` | 150001 | 22,274 | 3 | 11 | Held |
| `expiry` | 150001 | 2,176 | 3 | 11 | Held |
| `external` | 150001 | 46,232 | 42 | 130 | Held |
| `faults` | 150002 | 45,645 | 21 | 126 | Held |
| `fence` | 150001 | 24,211 | 8 | 5 | Held |
| `flood` | 150002 | 13,921 | 0 | 4 | Held |
| `grey` | 150001 | 6,994 | 4 | 24 | Held |
| `grey-external` | 150002 | 8,421 | 4 | 22 | Held |
| `http` | 150002 | 65 | 0 | 5 | Held |
| `isolated` | 150002 | 7,037 | 1 | 2 | Held |
| `lagging` | 150002 | 9 | 10 | 4 | Held |
| `late` | 150001 | 2,548 | 0 | 46 | Held |
| `leads` | 150001 | 9,054 | 3 | 1 | Held |
| `lingering` | 150001 | 505 | 0 | 9 | Held |
| `links` | 150002 | 749 | 0 | 11 | Held |
| `oldhold` | 150001 | 0 | 8 | 3 | Held |
| `onesite` | 150002 | 0 | 1 | 2 | Held |
| `orphans` | 150001 | 2,320 | 9 | 19 | Held |
| `outlast` | 150001 | 3 | 2 | 2 | Held |
| `patience` | 150001 | 0 | 14 | 5 | Held |
| `release` | 150001 | 16,739 | 1 | 13 | Held |
| `republish` | 150001 | 0 | 0 | 6 | Held |
| `retire` | 150001 | 1 | 4 | 10 | Held |
| `runtimes` | 150002 | 3,864 | 1 | 10 | Held |
| `servers` | 150001 | 682 | 3 | 7 | Held |
| `shop-cut-drains` | 150001 | 19,777 | 32 | 122 | Held |
| `shop-cuts` | 150001 | 15,463 | 28 | 115 | Held |
| `shop-drains` | 150002 | 17,052 | 15 | 155 | Held |
| `shop-external` | 150001 | 16,620 | 18 | 136 | Held |
| `shop-long-drains` | 150002 | 15,015 | 12 | 136 | Failed: 10 of 361 streams lost their grace |
| `sites` | 150001 | 3,715 | 7 | 8 | Held |
| `skew` | 150002 | 55,610 | 21 | 113 | Held |
| `stored` | 150001 | 8,055 | 4 | 3 | Held |
| `strand` | 150001 | 12,251 | 3 | 6 | Held |
| `takeover` | 150001 | 11 | 11 | 5 | Held |
| `withdraw` | 150001 | 570 | 1 | 5 | Held |

Those ten streams were cut late in three releases, which led to [J1507](../bugs/bug-j1507-release-cuts-new-streams-at-once.md).
The judge had only the narrow excuse: the stream's own instance ended for running past its timeout. No instance ended so in `shop-cuts` or
`shop-cut-drains`, where all 475 judged streams had their grace.

### Buffered orders

A new check has five nodes and four functions, in chains of two and three. Three of them confirm orders and pass them on only as they
stop. It draws stops of one, some or all nodes, drains, releases, scales, lowered quotas and deletes. Each confirmed order must arrive once,
and no refused one. Room is ample, starts are fast and no host has a limit, so it does not meet J1500 to J1503.

| Seed | Kind | Confirmed orders | Flushes | Verdict |
|---|---|---|---|---|
| 150001 | Node.js | 2,035 | 92 | Held |
| 150002 | Node.js | 1,803 | 38 | Held |
| 150003 | Mostly stops and deletes | 1,622 | 58 | Held |
| 150004 | Go | | | None: the check's function did not compile |
| 150004 | Go | 2,554 | 59 | Held |
| 150005 | Stops during a drain, release or scale | 1,357 | 96 | Held |
| 150006 | The same | 1,565 | 125 | Held |
| 150007 | The same | 1,347 | 124 | Held |

### A full cluster

Another has four servers, two of them cloned, on four nodes with room for 12. It draws holds, minimums, priorities, quotas, load and streams.
It counts processes, spares included, against quota and room, and connections at a host with a limit of 8. Minimums, and holds that fit,
must be met within 25 s, and must not dip without a fault.

| Seed | Faults | Counts of processes against a quota | Checks of claims | Connections, and those that reached the limit | Verdict |
|---|---|---|---|---|---|
| 150001 | 0 | 2,040 | 56 | 2,505; 283 | Held |
| 150002 | 8 | 2,600 | 29 | 3,701; 395 | Held |
| 150003 | 0 | 3,100 | 83 | 1,093; 0 | Failed: a hold dipped |
| 150004 | 0 | 3,092 | 68 | 1,076; 0 | Held |

The first two watched only minimums for dips. The dip, from 3 to 1, came as `scale 2 --nodes` replaced the hold, with little room to spare.
That command succeeded within a second of it. It was not traced.

### Chosen cases

J1500 to J1506 came from these, and their pages have their runs.

| Case | Verdict |
|---|---|
| A caller's flush as all nodes stop: with its callee at zero, with a frozen node, a second apart, and in turn | Held in 9 runs; one more had no order on the chosen node |
| The same at one node's stop, without etcd or cut off | Held in 6 |
| A flush after an open stream has used up `--drain-timeout`: large, slow, late, or to a callee at zero | Held in 7 |
| A flush at `delete` that first reads a shipped file and a secret | Held in 2; one more failed in its set-up |
| Stops in turn, with a callee's quota of 1 | None in 6: three failed in their set-up, and in three the caller ended before its node stopped |
| A `min` that is raised, or loses its node, under a higher priority's demand | Held in 2 |
| A caller is cut from its callee's node, or from all | Held in 6: at most 2 of 60 requests failed, in the first 3 s |
| The entry node of a stream that has the only place is cut off | Held in 2: the place was free after about 2 s |

### Leads

- In one run of nine orderly restarts of voters, on swamped cores, 2 of 166 connections got no permit, far below the limit. None of 5,996
  failed in 60 more restarts. Two runs with a delay on the links failed in their set-up, since the kernel has no `netem`.
- With room for 12, `scale` to 11 of a caller whose sample calls a function with `min: 1` failed at 8. The samples gave that callee an
  instance in each of three sites, out of the hold's room.
- Just after J1506, a node began and gave up a start about every 30 ms. Steady load did not cause that.

## Seeds from 174001, at 87c6fd03 and 8c0938d9

A model ran these on nine cores, beside many other clusters. Random faults lasted 90 s. The other scenarios were not run.

| Scenario | Commit | Seed | Requests | Faults | Commands | Verdict |
|---|---|---|---|---|---|---|
| `commands` | 87c6fd03 | 174001 | 1,137 | 1 | 18 | Held |
| `drains` | 87c6fd03 | 174001 | 8,164 | 10 | 9 | Held |
| `etcd` | 87c6fd03 | 174001 | 19,419 | 3 | 11 | Held |
| `faults` | 87c6fd03 | 174001 | 46,614 | 23 | 133 | Held |
| `fence` | 87c6fd03 | 174001 | 24,318 | 8 | 5 | Held |
| `isolated` | 87c6fd03 | 174002 | 6,954 | 1 | 2 | Held |
| `late` | 87c6fd03 | 174002 | 2,173 | 0 | 42 | Held |
| `lingering` | 87c6fd03 | 174002 | 594 | 0 | 9 | Held |
| `oldhold` | 87c6fd03 | 174002 | 0 | 8 | 3 | Held |
| `release` | 87c6fd03 | 174001 | 16,648 | 1 | 13 | Held |
| `republish` | 87c6fd03 | 174002 | 0 | 0 | 6 | Held |
| `servers` | 87c6fd03 | 174002 | 763 | 3 | 7 | Held |
| `shop-cut-drains` | 87c6fd03 | 174001 | 15,067 | 25 | 141 | Held |
| `shop-drains` | 8c0938d9 | 174003 | 15,031 | 16 | 166 | Held |
| `shop-long-drains` | 87c6fd03 | 174002 | 15,615 | 14 | 170 | Failed: 1 of 382 streams lost its grace |
| `shop-long-drains` | 8c0938d9 | 174003 | 15,485 | 12 | 157 | Failed: 1 of 378 streams lost its grace |
| `shop` | 87c6fd03 | 174002 | 15,561 | 28 | 134 | Held |
| `strand` | 87c6fd03 | 174001 | 11,179 | 3 | 6 | Held |
| `withdraw` | 87c6fd03 | 174002 | 572 | 1 | 5 | Held |

In seed 174002, a callee's stream was cut 0.7 s after its rollback at a full quota, as planning returned to a drained node. That led to
[J1743](../bugs/bug-j1743-stalled-planner-cuts-streams.md), but was not shown to have the same cause. In seed 174003, a replaced replica's
stream was cut 6 s after it began. That was not traced, and may be J1507.

| Check, at 87c6fd03 | Seed | Cases | Verdict |
|---|---|---|---|
| Buffered orders | 174001 | 1,260 confirmed orders, 46 flushes | Held |
| The same, with stops during a drain, release or scale | 174002 | 1,101 confirmed orders, 26 flushes | Held |
| A full cluster, with 5 faults | 174001 | 1,224 counts against a quota, 13 checks of claims | Held; no connection reached the limit |

J1740 to J1743 came from chosen cases, and their pages have their runs. These others held, once each:

- A caller's flush after `--drain-timeout`, straight to a callee with a quota of 1, on its own node or on another that stops with it.
- A higher priority's streams on retired instances, under a lower priority's load in a full cluster.
- Streams that are open before a second release at a full quota.

## Seeds from 180001, at 191e63c5

A model ran these on six cores, some beside other clusters. Random faults lasted 90 s. No scenario that was run had to be adapted. The copy adds
the loss of a whole site, two stops or drains at once, and downloads of up to 19 s. Its judge has the wide excuse for cut streams.

| Scenario | Seed | Requests | Faults | Commands | Verdict |
|---|---|---|---|---|---|
| `faults` | 180001 | 45,456 | 26 | 124 | Held |
| `shop` | 180001 | 15,450 | 25 | 133 | Held |
| `shop-lost-sites` | 180002 | 14,960 | 22 | 141 | Held |
| `shop-pair-stops` | 180003 | 13,238 | 29 | 182 | Held |
| `shop-long-drains` | 180004 | 15,471 | 13 | 159 | Held |
| `drains` | 180005 | 7,813 | 10 | 9 | Held |
| `strand` | 180005 | 11,201 | 3 | 6 | Held |
| `fence` | 180005 | 23,814 | 8 | 5 | Held |
| `churn` | 180006 | 25,880 | 22 | 111 | Held |
| `shop-long-calm` | 180007 | 15,356 | 7, all in the set-up | 152 | Failed: 7 of 416 streams lost their grace |
| `etcd` | 180008 | 20,148 | 3 | 11 | Held |
| `release` | 180008 | 16,612 | 1 | 13 | Held |
| `sites` | 180008 | 3,694 | 7 | 8 | Held |

All seven streams were of `mid` or through it, during or just after a release of 38 s at a quota of 5. Four were cut at its end, which fits
J1507. The other three have no `work_cut_off` event, and no instance of `mid` ended within 0.5 s of them. One was 0.2 s old, on the new revision.
They were not traced, and the seed was not run again.

J1800 to J1802 came from chosen cases, and their pages have their runs. A drain of a higher priority's only replica held, once, beside a
lower priority that filled all room and took 5 s to stop.

### Leads

- In seed 180007, with no fault on, a scale-out was reported as failed after 20 s, and again 5 s later because "its planner, n2, stopped or was cut off".
- A caller with a quota of 9 had all its buyers at one of three sites, and `stream_grace: 5m`. Two instances with their rights stayed out of service, and 6% to 8%
  of buyers were refused, in 2 of 2 runs on swamped cores. Without `calls`, 0.5% were. On quiet cores, at a lower rate of longer requests, none was.
- With no streams and starts of 2 s, such a caller ended 33 replicas under a steady load and lost 13%, against 4 and 3% without `calls`. On quiet
  cores it ended none in 30 s, and a219218a ended 21. K21's recalls may be the cause of both.
- Not tried: `node drain` where minimums fill all other room, and the fixes of K30, K38, J1520, J1521, J1524, J1740 and J1742 by chosen cases.

## Seeds from 190001, at c03f4e22 and 73be14e0

A model ran these on five cores, often beside other clusters. The copy adds links that flap, work one way or are reset, long cuts,
quick restarts, and voters on full, read-only or frozen disks. These ran one at a time at c03f4e22, with 100 s of faults:

| Scenario | Seed | Requests | Faults | Verdict |
|---|---|---|---|---|
| `shop` | 190001 | 17,440 | 31 | Held |
| `shop-bad-disks` | 190002 | 16,868 | 17 | Held |
| `shop-flaps` | 190003 | 20,735 | 34 | Held |
| `shop-bounces` | 190004 | 18,537 | 56 | Failed: P257, once |
| `faults-bad-disks` | 190005 | 55,077 | 21 | Held |
| `faults-flaps` | 190006 | 54,731 | 40 | Held |
| `faults-bounces` | 190007 | 53,919 | 92 | Held |
| `shop-long-cuts` | 190008 | 19,789 | 15 | Held |
| `steady`, for 9 minutes | 190101 | 50,039 | 38 | Held |

The rollback that P257 flagged named the revision that, by the logs, already had all traffic. The tester took that for the checker's
mistake, and its shop no longer gives such a rollback. A second model confirmed that from the lists of revisions, and that the
judge is unchanged.

At 73be14e0, eight scenarios ran two at a time with seed 190201: 205,439 requests, 130 faults and 639 commands. Seven held.
`shop-bounces` broke P225 and P271 while the cores were starved: renewals took 20 to 29 s against a `max_age` of 24 s, and two
streams were cut with no fault on. The cause of those cuts was not found. Alone, the same seed held.

J2000 to J2003 came from chosen cases, and their pages have their runs.

### Leads

- On starved cores a quick rolling restart refused buyers of cloned servers. `/readyz` passes before the trial of CRIU ends.
- `set --quota` waits for a node that has lost etcd, though the others could give up the surplus.
- By reading: after a loss of power, stale connections may make a live node look silent for 30 s, also to `node remove`. A node that
  alone lacks etcd gets no connection permits, but is still sent requests.
- A `secret set` that fails without a quorum leaves no audit entry. An interrupted `node drain` is audited as failed, though by
  reading it goes on.
- With 1,500 HTTP/2 connections in a burst, about 330 requests were lost without a GOAWAY. None of them ran.
- While nodes stopped, a few gRPC calls of 90 KB ended with a bare `io.EOF`: 7 and 12 after J2025's fix, and 1 before it.

## Seeds from 190501, at c494f3b6

Four clusters ran at once, on five cores each, with 60 s of faults. They had cases of 78 promises.

| Scenario | Seed | Requests | Faults | Commands | Verdict |
|---|---|---|---|---|---|
| `shop` | 190501 | 10,634 | 14 | 116 | Held |
| `etcd` | 190501 | 20,941 | 3 | 11 | Held |
| `shop-bounces` | 190502 | 12,155 | 40 | 106 | Held |
| `drains` | 190502 | 8,268 | 10 | 9 | Held |
| `faults` | 190503 | 35,761 | 31 | 108 | Held |
| `release` | 190503 | 18,212 | 1 | 13 | Held |
| `shop-pair-stops` | 190504 | 10,806 | 19 | 132 | Held |
| `shop-lost-sites` | 190504 | 11,362 | 20 | 106 | Failed: P257, for 2 of 77 starts |

In that run a secret was set while a `traffic` command gave revision 3 a share of 15%, down from 100%. A later one gave it 100% again.
Two of its replicas started about a second after that with the former value, before the rotation published revision 4. By reading,
this is the documented order: a split puts a rotation off, and only a revision that had no share starts with the present value at once.
The judge demands that after every `traffic`. The judge was not changed then. [A later check](#the-flag-on-p257) settled it.

Two checks came just before, in the same way. All of their runs held:

| Commit | Seeds | Scenarios | Requests | Faults |
|---|---|---|---|---|
| 638c3154 | 190301 to 190304 | 9 | 158,243 | 204 |
| 6f687f14 | 190401 to 190403 | 9 | 156,554 | 194 |

## Seeds from 190701, at 4327ddd3

A model ran these on five cores of a busy machine. Random faults lasted 30 to 90 s, and 200 s in `crowd-kept`.

### The flag on P257

P257 says that no replica starts with a replaced secret "after a rollback or a rotation". In seed 190504 the command was `traffic`, the
revision had had a share all along, and both starts came before the rotation was published at 99.96 s. So P257 was not broken, and
the judge asked for more than it says. Four chosen cases, once each, set a secret and then scaled to six:

| Before, and after, the secret was set | New replicas had | `secret list` named the function for |
|---|---|---|
| No split, and no command | the former value, until the rotation | 12.0 s |
| `1=85 2=15`, and `traffic 2=100` | the same | 9.8 s |
| `1=15 2=85`, and `rollback 1` | the same | 11.4 s |
| `1=0 2=100`, and `traffic 1=100` | the present value | 9.2 s |

The third does go against P257's words, and the second and third against a wider sentence of the manual. That is
[J2200](../bugs/bug-j2200-rollback-of-a-split-starts-with-a-former-secret.md).

The new judge excuses only a revision that kept a share through `traffic` commands, and only until the rotation. It still demands the
present value after every rollback. It now also does so from 2 s after a rotation, if no fault is on; the old one never looked there.
It catches four planted breaks. By it, the record of seed 190504 holds in all 30 cases, and so did a new run of that seed.

### What else is now judged

| Promise | Cases in all runs |
|---|---|
| No answer has a former secret once `secret list` is clear | 26,727 |
| After three or four commands at once, the catalog is what some order of them gives | 16 |
| Of two deploys that begin together one fails; a rollback's revision is kept; windows stay | 8; 29; 20 |
| Each gateway then follows traffic and `private`; host names; `/readyz?function=` | 172; 172; 119 |
| Metrics count a request where it entered; `status` passes at the end | 119; 2 |
| Only an instance's answer names an instance and a snapshot | 292,027 |
| In a full cluster, minimums are met and callees answer; the highest priority gets the rest | 57; 19 |

Only the first, and the one on answers' headers, were tried against planted breaks. `races` sends the commands, and its probes are not
counted as requests. `crowd` fills the cluster, and found [J2201](../bugs/bug-j2201-higher-priority-takes-a-min-through-its-loans.md).
`crowd-kept` gives the callee a `min`.

### Runs

| Scenario | Seed | Requests | Faults | Commands | Verdict |
|---|---|---|---|---|---|
| `commands` | 190701 | 2,202 | 1 | 18 | Held |
| `disks` | 190701 | 1,600 | 21 | 10 | Held |
| `drains` | 190701 | 8,384 | 10 | 9 | Held |
| `doomed` | 190701 | 4,388 | 2 | 4 | Held |
| `etcd` | 190701 | 29,330 | 3 | 11 | Held |
| `expiry` | 190701 | 2,592 | 3 | 11 | Failed on swamped cores: P227 |
| `fence` | 190701 | 25,731 | 8 | 5 | Held |
| `http` | 190701 | 65 | 0 | 5 | Held |
| `isolated` | 190701 | 6,970 | 1 | 2 | Held |
| `lagging` | 190701 | 9 | 10 | 4 | Held |
| `late` | 190701 | 2,659 | 0 | 42 | Held |
| `leads` | 190701 | 9,080 | 3 | 1 | Held |
| `lingering` | 190701 | 683 | 0 | 9 | Held |
| `onesite` | 190701 | 0 | 1 | 2 | Held |
| `links` | 190701 | 811 | 0 | 11 | Held |
| `outlast` | 190701 | 3 | 2 | 2 | Held |
| `patience` | 190701 | 0 | 14 | 5 | Held |
| `orphans` | 190701 | 2,077 | 9 | 19 | Held |
| `republish` | 190701 | 0 | 0 | 6 | Held |
| `release` | 190701 | 17,827 | 1 | 13 | Held |
| `retire` | 190701 | 1 | 4 | 10 | Held |
| `runtimes` | 190701 | 4,004 | 1 | 10 | Held |
| `servers` | 190701 | 677 | 3 | 7 | Held |
| `sites` | 190701 | 3,594 | 7 | 8 | Held |
| `stored` | 190701 | 7,634 | 4 | 3 | Held |
| `strand` | 190701 | 12,701 | 3 | 6 | Held |
| `takeover` | 190701 | 11 | 11 | 5 | Held |
| `withdraw` | 190701 | 549 | 1 | 5 | Held |
| `oldhold` | 190701 | 0 | 8 | 3 | Held |
| `clocks` | 190701 | 0 | 6 | 22 | Held |
| `flood` | 190701 | 14,977 | 0 | 4 | Held |
| `races-calm` | 190702 | 0 | 5 | 32 | Held |
| `crowd` | 190703 | 6,075 | 11 | 45 | Failed: P309, twice; J2201 |
| `races` | 190703 | | | | None: the check itself crashed |
| `shop-lost-sites` | 190504 | 19,712 | 15 | 92 | Held |
| `shop-rotations` | 190705 | 14,331 | 29 | 143 | Held |
| `crowd-kept` | 190720 | 11,093 | 31 | 107 | Held |
| `races` | 190710 | 0 | 14 | 22 | Held |
| `faults` | 190710 | 79,868 | 11 | 56 | Failed on swamped cores: P22 |
| `churn` | 190710 | 39,658 | 13 | 60 | Held |
| `skew` | 190710 | | | | None: stopped |
| `external` | 190710 | | | | None: stopped |
| `shop-bounces` | 190731 | 36,668 | 13 | 59 | Failed on swamped cores: P22, P69, P225, P261 |
| `faults-flaps` | 190731 | | | | None: stopped |
| `faults` | 190710 | 21,892 | 14 | 68 | Held, alone |
| `churn` | 190710 | 18,425 | 16 | 76 | Held, alone |
| `shop-bounces` | 190731 | 7,782 | 39 | 80 | Held, alone |
| `expiry` | 190701 | 1,975 | 3 | 11 | Held, alone |
| `external` | 190741 | 20,700 | 12 | 53 | Held, alone |
| `skew` | 190741 | 25,152 | 12 | 49 | Held, alone |
| `grey` | 190741 | 3,473 | 2 | 12 | Held, alone |
| `shop-drains` | 190741 | 9,027 | 10 | 76 | Held, alone |
| `shop-external` | 190741 | 6,413 | 11 | 67 | Held, alone |
| `shop-pair-stops` | 190741 | 7,739 | 11 | 80 | Held, alone |
| `shop-flaps` | 190741 | | | | None: stopped |

Up to five clusters shared the cores at first, which was too many. Each of the three runs that failed so held alone, with the same seed.

- In `expiry`, a server's renewals took up to 57 s against a `max_age` of 16 s.
- In `faults`, 1,474 of 79,205 answers were late. That was not traced.
- In `shop-bounces`, five answers were late, a deploy was still going after 200 s, and renewals took over 100 s. The two cases of P261 were
  the judge's mistake: it wanted `caller_out_of_time` to deny that the call had run, and both had run. It has since been corrected.

There was no time for `shop`, `shop-calm`, `shop-long-calm`, `shop-long-drains`, `shop-long-cuts`, `shop-bad-disks`, `grey-external`,
`steady`, or the other variants of `faults` and `churn`.

One more case held, with one site and a higher priority, and with three and an equal one. A `min` of 6 was whole after a release, after its
instances' crashes and after a node's restart, while another function held more than the rest of the room.

### Leads

- By reading, a split with 0% on one side puts a rotation off for as long as it stands.
- By reading, a secret that is deleted and set again is at version 1, so `secret list` may not count a silent node that missed both.
- By reading, a window or a `min` that does not fit takes a caller's `min` as in J2201.

## Seeds 190801 and 190802, at a407aba0

| Scenario | Seed | Requests | Faults | Commands | Verdict |
|---|---|---|---|---|---|
| `shop` | 190801 | 10,658 | 14 | 127 | Failed: P43 and P44, once |
| `etcd` | 190801 | 20,506 | 3 | 11 | Held |
| `crowd` | 190801 | 3,937 | 12 | 63 | Held |
| `shop-rotations` | 190802 | 9,203 | 33 | 124 | Failed: P43 and P44, once |
| `drains` | 190802 | 8,093 | 10 | 9 | Held |
| `release` | 190802 | 16,440 | 1 | 13 | Held |

`mid` had 8 processes at a quota of 7, and 5 at a quota of 4. A second model read the records. Each extra process appeared within 0.4 s of the start of a
`rollback`, and was gone 0.1 or 0.2 s later. A hook with a trial's id ran on its node meanwhile, and no answer names a trial. P43 does not count trials,
so the judge was wrong. At that commit docs/promises.md named only the trials of a deploy or a renewal; 752fc0f5 added a rollback's.

The new judge leaves out one process for each trial's hook. It must be of that function and node, born during a rollback, and fit no other
instance's hook. An answer from a trial now breaks P43. Both records hold by it, and it caught four planted breaks: one more process, an ordinary
id in the hook, no rollback, and a trial that answers.

## Seeds from 190901, at 752fc0f5

A model ran four clusters at once, on five cores each, with 60 s of faults. The machine's load reached 215, and other tests shared those cores.
They ran with the former judge. By the new one, P43 and P44 hold in the four shops too, and no process was left out.

| Scenario | Seed | Requests | Faults | Commands | Verdict |
|---|---|---|---|---|---|
| `shop` | 190901 | 13,226 | 15 | 88 | Held |
| `etcd` | 190901 | 22,496 | 3 | 11 | Held |
| `shop-rotations` | 190902 | 12,626 | 22 | 101 | Held |
| `drains` | 190902 | 8,516 | 10 | 9 | Held |
| `faults` | 190903 | 44,535 | 28 | 104 | Held |
| `crowd` | 190903 | 3,871 | 8 | 54 | Held |
| `shop-lost-sites` | 190904 | 10,765 | 16 | 94 | Failed: P288, once |
| `shop-pair-stops` | 190904 | 11,941 | 13 | 107 | Failed: P271, for 1 stream |

- **P288.** A deploy's audit entry stayed `begun`. The deploy was still running when its node was killed, 49 s after it began, so that is as documented.
  The judge looks for a kill only within 45 s. It was not changed.
- **P271.** A download was cut 2.3 s after it began, with a `work_cut_off` event, as its instance's successor became ready. Its revision had been replaced,
  the quota was short, and two other nodes were draining. It may be [J1507](../bugs/bug-j1507-release-cuts-new-streams-at-once.md), but was not traced.

Neither run was repeated. [J2420](../bugs/bug-j2420-rollback-untried-while-sessions-are-prepared.md) came from a chosen case.

## The scripts of the bugs that were found in 0.3

At 6f687f14, 143 of the 151 scripts that first showed those bugs found the behaviour right. Their controls were not run.

| Bug | Result |
|---|---|
| K8, K9, K11, K20 | It showed, and is a known issue. |
| K5 | It showed, with the former recipe for a backup. With today's two further steps, the script passes. |
| K3 | Not tested, since it restarts a node beside one of 0.2. With both nodes upgraded together, no answer has the old price: all are 429 while the host is down. |
| U5 | Not tested: it ends at the refusal to run beside 0.2. |
| N13 | Not tested: its first command now waits out `stream_grace`. |

At a407aba0 the results were the same, except that K20 did not show and U5 was not run to its end.
