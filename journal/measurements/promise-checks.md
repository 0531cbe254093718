# Runs of an outside checker of 70 promises

The checker shares no code with the project or its tests. It starts production nodes on one machine, each a process with a network namespace and a disk of its own.
It records what clients and commands send and get while nodes are killed, frozen, cut off and given bad disks, and judges that record against 70 promises, which were listed at 1cf09d3.
It counts instances in `/proc` and stored copies on the disks. Each run also spoils pieces of its own record, which the judge must notice.

Every run known when this was written is here, failed ones too. The machine had 32 cores and ran other tests during most of them. Load is its one-minute average.

| Commit | Scenarios | Seed | Load | Verdict |
|---|---|---|---|---|
| near bb3e2af | `grey-external` | not noted | not noted | held |
| near c76b349 | `churn` | 4412 | not noted | held |
| near c76b349 | `faults` | 4412 | not noted | **broke P43,** the quota: 5 processes for 4, for 0.2 s |
| not noted; before 312b6d7 | `commands`, `runtimes` | 1 | not noted | held |
| the same | `faults` | 1 | not noted | **broke P43:** 6 processes for 4, for under 0.5 s |
| 312b6d7 | all 36, four at a time | 270101 | 26 to 292, median 174 | held: 371,890 requests, 252 faults, 834 commands; all finished, and the machine never stalled |
| f69b9c6 | `faults`, `churn` | 270103, 270104 | 41 to 207 | held |
| f69b9c6 | `orphans`, `servers` | 270103 | the same | held; with the row above, 158,373 requests, 127 faults and 2,890 counts against a quota |
| 016443b | `faults`, `skew`, `servers`, `runtimes`, `commands` | 270105 | 29 to 73 | held: 116,152 requests, 95 faults |
| 7f959a7 | all 36, three at a time | 270201 | 5 to 61, median 30 | held: 320,495 requests, 333 faults, 838 commands; all finished, the machine never stalled, and the judge noticed all 389 spoilt records |
| f2e8121 | `runtimes`, `faults` | 270202 | 3 to 7 | held: 61,159 requests, 32 faults |
| 9a63a66 | `runtimes`, `faults` | 270301 | not noted | held: 57,871 requests |
| 6e7e29b | all 36, three at a time | 270401 | 42 to 110, median 65 | held: 344,849 requests, 295 faults, 844 commands; all finished, the machine never stalled, and the judge noticed all 389 spoilt records |
| 310732f | `faults`, `churn`, `external`, `skew`, `grey`, `grey-external` | 270411 to 270413 | 11 to 90, median 53 | **broke P33** in `grey` 270413: [J372](../bugs/bug-j372-planner-that-cannot-catch-up.md). The other 17 held; in all 628,898 requests and 484 faults |
| 310732f | `grey`, with large packets lost at a planner and then at the lead | 270421 | 9 to 78 | **broke P33** at the planner, as it was meant to |
| 310732f with J372's fix | the same | 270421 | the same | held |
| the same | `grey`, to try the fix on the case that showed it | 270413 | the same | held; its last harm again hit a planner |
| 17bcd9f | `faults`, `external`, `etcd` | 270431 | 22 to 43 | held: 132,566 requests, 79 faults |
| deb17dd | `faults`, `churn`, `external`, `skew`, `grey`, `grey-external` | 270511 to 270513 | 18 to 220, median 99 | all 18 held: 606,404 requests, 388 faults, 1,779 commands; all finished, and the judge noticed all 342 spoilt records |
| deb17dd | all 36, four at a time | 270501 | 31 to 220, median 98 | held: 348,965 requests, 261 faults, 795 commands; all finished, and the judge noticed all 389 spoilt records |
| 114d6fb | `faults`, `runtimes`, `servers` | 270521 | 23 to 33 | held: 52,720 requests, 39 faults |
| 8457937 | `faults`, `churn`, `external`, three at once on four busy cores | 270601 | 124 to 276 | `churn` held. `faults` and `external` **broke P21 and P22**: of 182,014 requests, 54,693 were late and 1,176 ended with a closed connection. The other three scenarios were stopped |
| 8457937 with [J420](../bugs/bug-j420-behind-a-catalog-that-is-gone.md)'s second fix | `faults`, `external`, `skew`, `grey`, `grey-external`, one at a time on the same cores | 270601 | 53 to 168 | all held: 175,195 requests, 84 faults, 439 commands |
| e88e7b2 | all 36, four at a time | 270602 | 9 to 220, median 55 | **broke P21** in `faults`: 37 refused connections, at a node that fencing had powered off and whose fault the checker seems to have closed too soon. That fencing **broke P46,** which the judge excuses near a cut: in `faults` and `external` a node that was selling was powered off 1.5 and 1.0 s after its cut had healed, probably on probes sent before that ([J670](../bugs/bug-j670-fenced-after-its-cut-healed.md), since fixed). The rest held: 354,431 requests, 269 faults, 746 commands; all finished, the machine never stalled, and the judge noticed all 389 spoilt records |
| 97e1421 | all 36, four at a time | 270603 | 24 to 149, median 48 | held: 339,492 requests, 263 faults, 755 commands; all finished, and the judge noticed all 389 spoilt records. An odd seed's random scenarios do not fence; `fence` powered off one dead and one frozen node |
| 97e1421 | `faults`, `external`, one at a time, to try [J670](../bugs/bug-j670-fenced-after-its-cut-healed.md)'s fix on the seed that showed it | 270602 | 26 to 149, median 73 | held: 114,236 requests, 80 faults, 235 commands. No node was powered off or reached the last second of probes, so this did not exercise the fix |
| 97e1421 | `faults`, `external`, `skew`, one at a time | 270604 | 24 to 171, median 46 | the judge passed 170,738 requests, 99 faults and 356 commands, but `external` **broke P46,** which it excuses near a cut: a node that had sold 235 times in its last 2 s was powered off 5.2 s into a cut from all other nodes, 2.8 s before that healed. That is [J7](../bugs/bug-j7-a-node-that-only-buyers-reach.md), which is open. Earlier J670's probes spared the same node as a cut healed |
| 97e1421 | `faults`, `external`, four at once | 270606, 270608 | 43 to 171, median 138 | held: 218,646 requests, 136 faults, 505 commands. Four nodes were powered off, each dead or frozen for 5 s or more |
| cf49c94 | all 36, two at a time | 270702 | 13 to 51, median 31 | the judge passed it, all finished, and it noticed all 389 spoilt records. But `faults`, `churn` and `skew` **broke P46,** which it excuses near a cut: nodes that had sold 38, 32 and 279 times in their last 2 s were powered off while cut from their sites (J7, open). P52 and P70 were not exercised; 348,213 requests, 257 faults, 817 commands |
| cf49c94 | a tester's `deaddisk`, `nofork`, `entrances`, `named`, `bigsample` | 270711 | 21 to 26 | `deaddisk` **broke P4** (J777). The rest held; in these first versions `entrances` had instances on only two nodes, and `bigsample` 400 KB; 33 requests, 4 faults, 27 commands |
| cf49c94 | a tester's `plain`, `cuts` | 270712, 270713 | 12 to 23, median 18 | `cuts` 270713 **broke P33** in 1 of 18 random partitions (J780). `plain` 270712 was judged to break P2, wrongly: the other site's only node was drained; 7,210 requests, 65 faults, 135 commands |
| cf49c94 | a tester's `deaddisk`, `noforkbusy`, `deafholder`, `entrances`, `bigsample` | 270714 | 15 to 25, median 17 | **broke P4 and P5** (`deaddisk`), **P4** (`deafholder`, J782), **P33** (`entrances`, J781) and **P69** (`bigsample`, J783). `noforkbusy` held; 5,951 requests, 9 faults, 22 commands |
| cf49c94 | a tester's `splitsite`, `powerloss` | 270715 | 18 to 35 | `splitsite` **broke P33** (J780). `powerloss` held: all four nodes lost their unsynced writes on ext4, 28 times; 2,659 requests, 114 faults, 30 commands |
| cf49c94 | `deaddisk`, `deafholder`, `entrances`, `splitsite`, `bigsample`, without their triggers | 270716 | 34 to 36 | held; 135 requests, 10 faults, 24 commands |
| cf49c94 | `deafholder`, `entrances`, `splitsite`, `bigsample` | 270717 | 23 to 42, median 30 | **broke P4, P33, P33 and P69** again; 895 requests, 10 faults, 17 commands |
| cf49c94 | `plain`, under load | 270718, 270719 | 13 to 20, median 15 | held; 22,222 requests, 21 faults, 137 commands |
| cf49c94 | `cuts`, `grey` | 270720, 270721 | 15 to 30, median 20 | `grey` held. `cuts` **broke P33** in 3 of 33 partitions: two have the shape of J780, and one is J800; 28,814 requests, 51 faults, 98 commands |
| cf49c94 | a tester's `onelink` | 270722, 270723 | 22 to 27 | both **broke P33** (J800); 180 requests, 4 faults, 6 commands |
| cf49c94 | `onelink`, without its trigger | 270724, 270725 | 27 to 27 | held; 20 requests, 2 faults, 6 commands |
| 6593a5d | all 36, three at a time | 270802 | 11 to 94, median 23 | held: 351,317 requests, 298 faults, 800 commands; all finished, the machine never stalled, and the judge noticed all 389 spoilt records. Seven nodes were powered off; by a second judge that excuses no cut, none had sold in its last 2 s |
| 6593a5d | 80 of the 133 reproductions, four at a time | none | 11 to 48, median 19 | all of C to F, and G1 to G15, found the right behaviour at their first try. Time ran out before the others |
| 3b68b2f | all 36, five at a time on 16 cores | 270902 | 2 to 199, median 70 | the judge passed it, all finished, and it noticed all 389 spoilt records. But `churn` and `external` **broke P46,** which it excuses near a cut. Two nodes that had sold 41 and 57 times in their last 2 s were powered off while cut from all other nodes (J7, open). A third, with 447 sales, was cut only from the lead and from the one other node of its site, which is [J840](../bugs/bug-j840-fenced-though-other-sites-reach-it.md), since fixed. P52 and P70 were not exercised; 349,223 requests, 278 faults, 750 commands |
| 3b68b2f | 79 of the 133 reproductions, beside that run | none | the same | all of A to D, H and I, and G16 to G21, found the right behaviour at their first try. The others were not run, for lack of time |
| 3c3b19f | all 36 | 271002 | 30 to 60 | the judge passed it. A second judge found that it **broke P46** three times, by a wider form of J840, since fixed |
| 3c3b19f | `faults`, `churn` | 271004 | the same | the judge passed it. The second found that it **broke P46** once, by J7 |
| 3c3b19f | `faults`, `churn`, with delayed links | 271027 | the same | held |
| 3c3b19f | a tester's own: long and one-way cuts, rot in a voter, full disks, a full and a large catalog | 271010 to 271035 | the same | **broke P5, P6, P43, P53, P54 and P69:** J940 to J943, J950 and J971. The cuts alone held |
| 8c221fd | `faults`, `external` | 271002 | 40 to 120 | held, by both judges. That tester's own cases **broke P45:** see J840's page, and J974 |
| c4beaa6 | all 36 | 271102 | the same | `external` **broke P42,** by [J976](../bugs/bug-j976-scale-out-outlived-its-function.md), since fixed. That tester's own cases **broke P40, P43 and P64:** J972 and J973 |
| 4b15af5 | `faults`, `late` | 7711, 1 | the same | held. That tester's own cases **broke P53,** as [J942](../bugs/bug-j942-earlier-scale-undid-a-later-one.md) and J965 say, and P69 while full disks awaited collection |
| 234e94c | `faults`, `churn`, `skew` | 271104 | the same | the judge passed it. The second found that it **broke P46** twice, by J7 |
| 1d3f474 | all 36, five at a time on 16 cores | 271202 | median 40, up to 118 | the judge passed it: 340,241 requests, 262 faults, 799 commands. The second found that `churn` **broke P46** once, by J7 |
| 1d3f474 | all 133 reproductions, beside that run | none | the same | 130 found the right behaviour. **C5 failed,** by [J950](../bugs/bug-j950-snapshots-leave-etcd-no-room.md)'s fix, and **F12** by [J979](../bugs/bug-j979-memory-protection-keys.md), which also made F1 prove nothing; both are since fixed. **G15 failed** with 835 of 6,000 buyers refused, and passed once on idle cores; starvation is likely, but was not traced |
| 625251c, the last change of behaviour | the six storms, `commands`, `disks`, `clocks`; time ran out for the others | 271302 | 60 to 141 | the judge found no breach in 210,518 requests, 142 faults and 577 commands. The second found that `churn` **broke P46** three times, by J7 |
| 625251c | the other 27, afterwards | 271302 | about 20 | held, by both judges: 139,266 requests, 106 faults, 197 commands |
| 625251c | 39 reproductions, with C5, F1, F12 and G15 | none | the same | all found the right behaviour. G15 had its cores to itself |

Beside the runs at 97e1421, 132 of the 133 reproductions of reviewed bugs found the right behaviour at their first try. I2's could not test: its set-up names all four nodes while `min` fills the quota, and that request failed with 6 of 8 ready, as [J540](../bugs/bug-j540-named-nodes-take-a-minimums-instances.md)'s fix allows.
A copy of it with no `min`, run once, passed: the node sold for 25 s after its cut and was not powered off. That failure was [J700](../bugs/bug-j700-every-node-named-beside-a-full-minimum.md), since fixed.

The tester's scenarios at cf49c94 were added to a copy of the checker, with a second judge for P46.

A cluster needs about three cores, and the first run with seed 270601 gave three clusters four, beside builds and the simulator; the checker itself stalled four times. Starvation is taken to be the cause, which the second run fits but does not prove.
The closed connections that were looked at had been open for 8 to 12 s with no answer. No answer was wrong.

The two runs at deb17dd overlapped each other and a run of the 133 reproductions of reviewed bugs, at the same commit. Each of those found the right behaviour at its first try.

## Replicas and renewal

The checker needed no change for `clone:`: it already asked for clones, and none of its warm-ups called a host. A copy was then extended by 15 promises.

| | |
|---|---|
| P71 | Every answer has the data of one start of its revision, and all clones of a snapshot have the same start's |
| P72, P73, P83 | Without `clone:` no instance is a clone. A replica loads its own data, and has its own host name and process id. One is kept warm |
| P74 | No clone starts from a snapshot older than `max_age` |
| P75 to P77 | A renewal keeps the revision's number and share, replaces its clones, and loses no request |
| P78, P79 | One that fails, or whose node dies or freezes, costs time only. `status` reports a failure |
| P80 | A rollback obeys `max_age`, and says how old the data is |
| P81, P82 | An instance keeps its memory, and runs its hook once before it serves |
| P84, P85 | A warm-up calls only `warmup_hosts`, and clones become replicas only if the manifest says so |

Four new functions, in Go and Python, run as replicas and as clones with a `max_age` of 14 or 16 s. Their source gives every start a different table and
notes when, so the oracle knows from which start each answer has its memory. They tell it when their hook runs, and the Go ones check a history that they keep
among 256 KB of garbage a request. They run in `renewal` and `replicas`, and under the faults of `faults`, `skew` and `churn-live`, where the source at times
refuses parents. Eight old scenarios also run as replicas. For a function that is renewed, P53 to P55 go by revision numbers, since its snapshots change by themselves.
The checkout is now built by `forktree build`, and so has the collector that users get.

| Commit | Scenarios | Seed | Load | Verdict |
|---|---|---|---|---|
| 72547ea | `commands`, `runtimes`, with the unchanged checker | 27010001 | about 30 | held: 4,810 requests |
| a1a916d | `renewal`, `replicas`, `faults` | 27010002 | 16 to 38 | `faults` was judged to **break P69,** wrongly (below). The rest held: 125,208 requests, 37 faults |
| 588206d | `renewal`, with ten times the `max_age` that the judge believed | 27010003 | 33 to 313 | **broke P74, P76, P78, P79 and P80,** as it was meant to |
| 588206d | `churn-live`, and the eight as replicas | 27010004 | 33 to 286 | `runtimes` as replicas **broke P63:** 110 of 400 requests got 429. `churn-live` had the same false P69. The rest held: 128,721 requests, 50 faults |
| 487b136 | `flip`, as clones and as replicas | 27010005 | about 280 | clones held. Replicas **broke P63** 4 times of 4, refusing 9 to 12% |
| 62e7068 | `flip` as replicas, with a plain release and a rollback added | 27010006 | 136 to 313 | **broke P63** in the same 4 cases. The two new ones held |
| f2c0ea0 | all 49, four at a time | 27010101 | 12 to 182, median 45 | `flip` and `runtimes` as replicas **broke P63,** as before. All else held: 571,808 requests, 315 faults, 1,207 commands; all finished, the machine never stalled, and the judge noticed all 668 spoilt records. An odd seed's random scenarios do not fence |
| 0222512 | all 49, six at a time | 27010202 | 13 to 201, median 36 | the run **failed:** `skew` was judged to **break P69,** wrongly (below). The judge passed all else, P63 too: 565,930 requests, 342 faults, 1,184 commands; all finished, the machine never stalled, and it noticed all 668 spoilt records. It excuses P46 near a cut: `churn` powered off two nodes that had sold 1 and 49 times in their last 2 s, each 6 s into a cut from all other nodes. That is J7, and outside what the promise now assumes. P52 and P70 were not exercised |

**P63 was the product's fault.** With replicas at a full quota, a new canary was made the larger side at once. For 3.0 s, gateways with no instance then refused nearly
every request, while the other side's instances were mostly idle. That is as long as a replica waits for a spare right before it is replaced, and it was the same
at every load. `flip` was written to isolate it. e84ce7c is meant to fix it ([slow starts](../decisions/slow-starts.md)), and came after all the runs above but the last, in which both scenarios held.

**The false P69 was the checker's.** Its Go function reads its host name at start-up, of which a deploy rightly warns, and the checker took any warning to mean that a node
may lag. It now passes over that one, so those deploys count for P55 too.

The last run met the same fault with another warning. Two of the eight deploys that end `skew` succeeded, and said that their snapshots had taken 10.4 s, over half of `max_age`.
That was true: six clusters left the cores 0.4% idle then, and the other six deploys took 9 to 14 s. Afterwards all eight nodes answered from renewals of the two new revisions, and both quotas
were filled. The checker was not changed, and the scenario was not run again.

In the whole run at f2c0ea0 the oldest data at a clone's hook was 15.5 s old for a `max_age` of 16 s, and 13.7 s for 14 s, among 976 clones. A clone of a new start answered 11 to 13 s after
its renewer was killed, and 14 to 17 s after it froze. In `churn-live` 28 to 49% of the new functions' requests got an error. Its sales need about their whole quota, or twice a lowered
one, over slow links and under faults, and it judges only that each error is explicit.
Its two runs also had 230 and 292 answers of `node_lost` while no fault was on, against 3 in `churn`, and over 5,000 `orphaned` events each, mostly for a parent
taken to be frozen. The load was mostly over 100.

**Those follow copies that fill the slowest links.** The checker limits what reaches each node to 100, 200 or 400 Mbit/s, with a queue of 30 ms. At 0222512 the queues' counters were read during `churn-live`,
which had 288 such answers among 35,857 requests with no fault on. One of the three slowest links was full in most spans of 8 s, and then dropped 4 to 23% of its packets. Over the run those three dropped
5 to 12%, and the fastest 0.3 to 0.5%. Their nodes logged 88% of the `orphaned` events with no fault on, and 89% at f2c0ea0: 200 ms of silence makes a parent `frozen`.
Forwarded requests share those links. At f2c0ea0, of 308 such answers by a count that ends each fault where the record does, 100 came exactly at the call's time limit. Nearly all the others came in batches
that ended within 3 ms, as when a connection is closed after 2 s of silence. 143 came from one gateway on a slowest link, and 106 from another in its site.
That the lost packets stall those connections is inferred: none was traced, and no run without the limits was made. Busy cores may add to it, and `churn` had 60 at 0222512.
Each was an explicit error, so no promise was broken. But copies that fill a link can fail requests between healthy nodes.

Not checked here: that a snapshot holds no connection, clocks and timers in clones, renewal ahead of a scheduled sale, `grace`, replicas of images, and upgrades.

## Kept connections, concurrency, spares, patches and the disk cache

The checker gained 17 promises and ten scenarios, which makes 59. It now also passes over the warning about half of `max_age`, so those deploys count for P55 and no longer break P69.

| | | Scenarios |
|---|---|---|
| P86 to P88 | A kept connection gives no buyer another's answer. No request runs again because its server closed or reset the connection, and none runs from an unread body | `kept`, also as replicas |
| P89 | Unread bodies, exceptions, hang-ups, a short keep-alive timeout and a timed-out request fail no other request | the same |
| P90 to P92 | With a `concurrency` of 16, each request to a Go function has its own body, calls and answer. A panic or a timeout fails no other, and no more than 16 run | `lanes`, also as replicas |
| P93 to P95 | Spares count against quota and room, and give way. None is woken past `max_age`, or answers with a former revision or secret | `spares` |
| P96 | A clone's wall and monotonic clocks are true | all of these |
| P97, P98 | Patched images answer rightly. A node's death in a release or a rollback costs time only | `patches` |
| P99 to P101 | A bad cached copy costs time only. A restarted node loads from its disk. Caches are encrypted, bounded and purged | `caches` |
| P102 | What a handler writes after its answer reaches no other buyer | `latewrites`, `latewrites-more` |

The new functions run on Node.js, Jetty 9, the JDK's server and Go. A request can make its handler misbehave. Each answer says how often its connection has been used,
how many requests were open and what the clocks read. `faults-unruly` gives three of them all the faults and commands of `faults`.
The runs at 44821816 had 32 cores, and the others 20, which builds and other tests shared.

| Commit | Scenarios | Seed | Load | Verdict |
|---|---|---|---|---|
| 04fbf7ac | `faults`, `orphans`, `servers`, `runtimes`, `renewal` | 27020001 | about 110 | held: 110,448 requests, 38 faults, 267 commands |
| 47f14fe4 | `kept` as clones and replicas, `lanes`, `latewrites` | 27020002 | 99 to 185 | `latewrites` **broke P102, P13 and P26:** 19 of 6,727 answers held another buyer's order. The rest held; in all 118,684 requests and 24 faults |
| 47f14fe4 | `spares`, `caches`, `patches` | 27020003 | the same | **failed** by the new scenarios' own errors (below): P75, P99, P100 and two spoilt records. `patches` held; 22,189 requests |
| a15f391b, before connections were kept | `latewrites` | 27020004 | the same | held: 6,731 requests |
| a8596196 | `faults-unruly`, `churn-live`, `caches`, `latewrites-more`, `commands`, `release`, `withdraw`, `lingering` | 27020005 | 239 to 398 | `latewrites-more` **broke P102** in 18 of 6,720 answers, and P13 and P26. In `caches` the judge missed a spoilt record (below). The rest held; in all 155,739 requests and 63 faults |
| 6d0911a7 | `caches`, to find what a restarted node receives | 27020007 | 144 to 243 | held |
| 366a35bb | `caches`, and both of late writes after their fix | 27020009 | 141 to 202 | late writes held: 13,789 requests. `caches` was judged to **break P100,** wrongly (below) |
| 366a35bb | the first step of `caches`, twice, to count each connection's bytes | 27020011 | 188 to 228 | held |
| 366a35bb | `caches`, with P100's count replaced | 27020009 | 166 to 434 | held |
| 018eec62 | all 59, six at a time; stopped after 37 to free the machine | 27020102 | 120 to 726, median 434 | **failed:** `faults` and `churn-live` **broke P22,** and `patches` **broke P63.** The other 34 held; in all 743,905 requests, 231 faults and 1,001 commands, with no wrong answer. The judge noticed all 754 spoilt records. It excuses P46 near a cut: two nodes that had sold 1 and 68 times in their last 2 s were powered off while no other node heard them, which is J7 |
| 44821816 | all 59, ten at a time, on the seed that had failed | 27020102 | 12 to 569 | **failed:** `faults`, `faults-unruly` and `churn-live` **broke P22** with 4 requests, and `patches` **broke P63** with 4. The other 55 held; in all 826,320 requests, 339 faults and 1,369 commands, with no wrong answer. All finished, and the judge noticed all 1,004 spoilt records. Three nodes that had just sold were powered off by J7. P52 and P70 were not exercised |
| 44821816 | `patches` alone, stopped after its first rollback, to find why P63 broke | 27020102 | about 13 | no request was lost up to there; it has no verdict |

**The late writes were the product's fault,** and came with kept connections. An answer's header returned its request's id, but that vouched for too little.
Jetty uses one response object for all requests of a connection. So what a timer wrote through it, up to 24 ms after its own answer, became the next buyer's whole answer,
the start of its body, or one of its headers. In Node.js a second answer, written to the socket by hand, landed between the next answer's header and its body.
The same answers broke the promises that go by their fields: P18 to P20, P57, P71, P81 and P97. c4b2a370 fixed both. The JDK's server and Go showed neither.

**P22 and P63 broke at a load of 500 to 726.** Of 736,009 requests, 59 came up to 1.3 s after their bound. The 28 that were looked at were `node_lost`. Many more such errors came
0.2 s before the bound, and those gateways at times gave no answer at all for 0.2 to 0.5 s. So starvation is the likely cause, but the margin is thin. In `faults` they had waited the whole 7 s
while two nodes were frozen, which fits a peer now being given up to 8 s. In `patches`, 64 of 689 requests to Jetty got 429 during a rollback. All three functions became at least
15 times slower in the same second, and local clones took 2.4 to 4.3 s. That fits starvation too, but three rollbacks began in that second, and the two were not told apart.

**Both broke again after 5c4c67be,** which ends a call to a silent peer 2 s before its limit, and **they are open.** Two of the four late requests got right answers, 0.6 and 1.0 s late, while the checker
itself sent up to 0.9 and 2.2 s late. The other two were `node_lost` in `churn-live`, 0.02 and 0.07 s late. There 743 calls still ran to within 0.3 s of their bound, 295 of them with no fault on,
against 226 and 56 in the run before. The full links described above may be the cause; none was traced. `patches` refused 4 of 1,445 requests to two functions at the same step as before, when its three rollbacks took 4 to 7 s.
Alone on the machine they took about 1 s, and nothing was refused. So a rollback can cost requests where cores are short.

**The new scenarios' errors.** `caches` counted spares as instances, and so asked for more than the quota or a node's room: that was P99. It now asks for three.
A secret's rotation rightly gives the same data a second revision, which P75 forbade. Such a function is now left to P58 and P95, and its records are no longer spoilt for P55 and P75.
P100 wants a restarted node to receive under half of what it has cached, and counted the three tests of its link's speed, 12 MiB each. It now leaves those connections out, with the same limit.
With 73 MB cached a node then received 12 MB, and 98 MB once its cache was deleted.

Not checked here: scaling by idle cores, how many bytes a patch saves or that one was used, a disk that hangs, that functions share no chunk, Tomcat, Jetty's asynchronous requests,
database sessions under `concurrency`, and the limits on outbound connections.

## Calls, private functions, streams and priority

The checker gained 16 promises and five scenarios, which makes 64.

| | | Scenarios |
|---|---|---|
| P103 to P106 | A call gets its own callee's answer or an explicit error, in time, and runs at most once. Its caller, depth, priority, time and trace are true | `calls`, also as replicas |
| P107 to P109 | No gateway reaches a private function, and no call an unlisted one. Cycles and late calls end in an error | the same |
| P110 to P112 | A stream has its own bytes, in order. One that is cut never ends cleanly, for its client or for an upload's server | `streams`, also as replicas |
| P113, P114 | A client that leaves cancels its stream. Streams get their grace at a release | the same |
| P115 to P118 | A higher priority and its callees get room, but never a minimum's. An instance that makes way loses no request. Equals share | `priority` |

`calls` has chains of up to four Node.js servers and Go functions. `streams` has downloads, events, trailers, uploads, two-way HTTP/2 and WebSockets, in HTTP/1.0, 1.1 and 2,
some through a call, and compares every byte. Both pass a release, killed instances, a killed site, a frozen, a killed and a stopped node, and two cuts.
The first three runs shared the machine with builds and tests. The first two had 20 cores, and the others 32. Counts of requests leave out the chains and streams.

| Commit | Scenarios | Seed | Load | Verdict |
|---|---|---|---|---|
| 165ee26c | `calls`, `streams`, `priority` | 27030002 | about 50 to 150 | **failed:** `streams` **broke P114** in 5 of 547 streams. The rest held; in all 42,308 requests and 21 faults |
| 6cd0fc47 | `faults`, `kept`, `lanes`, `latewrites`, `release`, `drains`, `streams-replicas` | 27030004 | about 40 to 190 | **failed:** `kept` and `faults` each **broke P21** with one request (below). The rest held; in all 200,540 requests and 51 faults |
| d14f7f8a | all 64, three at a time | 27030106 | 6 to 414, median 60 | **failed** by the new judge's own error: `streams` **broke P23** once (below). The other 63 held; in all 866,574 requests, 31,382 chains and streams, 467 faults and 1,713 commands, with no wrong answer. All finished, and the judge noticed all 1,063 spoilt records. P52 and P70 were not exercised |
| d14f7f8a | `streams`, with that error corrected | 27030106 | about 8 | held: 9,009 requests and 8 faults. The 408 came again |
| 3d613525, after a change to repairs | `disks`, `stored`, `caches`, `onesite`, `retire` | 27030208 | about 16 | held: 12,948 requests and 37 faults |

**P114 was the product's fault.** A node whose rights were all in use cut a retired instance's streams as soon as it wanted one more instance, although the function had seven or eight others.
Those streams were 0.2 to 4.4 s old, and were owed 30 s. 0923afe2 fixed it, and the whole run had no such cut in 446 cases. The seed that had failed was not run again.

**P21 in `kept` was an outdated check.** The handler had flushed a head with no length when its instance was killed, and the client got a reset, as [streams](../../docs/streams.md) now do.
For such answers alone, P22 now bounds the head, and P21 accepts a reset after it if the instance, its node or the hop was harmed.

**P21 in `faults` is not explained for certain.** A request got an EOF after 4 ms from an unharmed gateway, and did not run. About 10.1 s earlier the checker's open requests there had risen to 65, from a
recent peak of 36. That fits a connection that was opened and never used, which a gateway closes after 10 s, as c10dbb62 does. The check is unchanged, and now records how long a connection had been idle. It did not recur.

**P23 was an omission in the new judge.** An upload whose gateway was frozen for 13 s got the documented 408 `request_timeout`, and did not run. The judge now accepts that, only for an upload to a frozen gateway.
Neither change to the judge has had a second reading.

P22 and P63, which were open, held in the whole run. Its load was lower than where they broke, so that does not show them fixed.

Not checked here: where calls are placed, their canaries, the order of queues, fan-out, gRPC's own framing and codes, streams over TLS or through HAProxy, `idle_timeout`, the memory of streams,
their grace at a drain, and priority for memory, cores, links or long requests.

### Tests that changed

Each test, checker and measured example that lost lines from 52c1c829 to d14f7f8a was read. No test of 52c1c829 is weaker, beyond the documented end of 501 for streams and of a stated length for flushed answers.
The three checkouts are no lighter than at c10dbb62. Four newer tests were eased:

| Test | Change | Verdict |
|---|---|---|
| `TestOneAddressCannotFillAGatewayWithStalledRequestsInHTTP2` | 679293e2: after a failure under load, the bot's unread answers come from `/healthz` | **Not as strict,** since the bot no longer runs the function. At d14f7f8a the old workload passed 10 times of 10 on a quiet machine, and lost no buyer. It has since been restored, beside the lighter one |
| `TestCrowdedFleetsComeToAFairRest` | Two equals must keep a third of the room, and not a half | **Not as strict.** With a half, seeds 6, 10, 20, 24 and 29 of 30 fail: a higher priority whose load is a quarter of the room keeps 54 to 69% of it. No promise sets a half |
| `TestNoStreamEndsCleanlyWhenItsInstanceOrANodeGoes` | 986f66b7: behind HAProxy, HTTP/1.0 gets 501 or a whole answer, and a WebSocket may be closed and not reset | Sound. The first is a change of the product, and the WebSocket must still get no closing frame |
| `TestCheckoutGetsRoomThatAReportHasFilled` | 522068ad: the report takes 300 ms, and not 1 s | Sound. It still fills the room, and no assertion changed |

Later, 86087778 made `TestDiskCachesServeWhenNoMemoryAndNoStoredCopyIsLeft` [wait for the repair](../bugs/bug-repair-a-tick-late.md). That is sound: it still wants two sound copies, and loses only an accidental limit of about 2.4 s.

## `set`, tokens, instances' metrics and rehearsals

P119 to P132 were listed from the documents at 0dd4934a. All new scenarios but `rehearse` keep up a sale on six nodes through a kill, a freeze, three kinds of cut, a lost quorum and the death of all nodes.

| Scenario | Promises |
|---|---|
| `settings` | P119: every node goes by what was set, also after deploys and restarts. P43 and P44 count processes against the set quota |
| `named-tokens` | P120: a revoked token is refused. P121: its open calls end within a second. P122: roles and limits to functions. P123: each change has one true audit entry. P124: refusals are audited, and no secret is |
| `desk`, `desk-replicas` | P125: only a rehearsal's requests are marked. P126: a direct request reaches its instance. P127: only those reach a revision with no traffic. P128: buyers cannot read an instance's metrics. P129: its counters and labels are true. P130: SIGTERM follows the last request, with grace. P131, for replicas: half of them serve during a release at a full quota |
| `rehearse` | P132: a light rehearsal passes, with and without `--on-nodes` |

All runs had 12 of the 32 cores, beside the project's own test suite. Load was read only now and then.

| Commit | Scenarios | Seed | Load | Verdict |
|---|---|---|---|---|
| 0dd4934a | the 64 older ones, four at a time | 27040001 | 50 to 170 in the first 13 minutes | **failed:** `churn-live` **broke P22** and `patches` **broke P63.** The other 62 held; in all 893,622 requests, 373 faults and 1,510 commands, with no wrong answer. All finished, the machine never stalled, and the judge noticed all 1,063 spoilt records. An odd seed's random scenarios do not fence. P52 and P70 were not exercised |
| 0dd4934a | `desk-replicas` | 27040102 | about 170 | held, but its log showed that all six rehearsals with `--on-nodes` that ran lost every request |
| 0dd4934a | `rehearse` | 27040102 | not noted | **broke P132** |
| 0dd4934a | `named-tokens` | 27040102 | about 170 | **broke P121** in 5 of 31 cases. P120 held in 3,586 cases, and P123 in 721 |
| 0dd4934a | `settings` | 27040102 | about 80 at its end | held: 23,448 cases of P119, and 430 counts against a quota, 296 of them a lowered one |
| 0dd4934a | `desk` | 27040102 | about 80 at its start | **failed** on P126, P129 and P130, by the checker's error. The judge missed one of 13 spoilt records |
| b86cedb5 | `rehearse` | 27040204 | about 10 at its start | held |
| b86cedb5 | `desk`, corrected | 27040204 | not noted | held |

Between the two commits only rehearsals and the lab changed, so the other scenarios were not repeated.

**P132 was the product's fault.** With the default `--gateway-listen :7700`, a node sent its own gateway requests with no host name, and each got `bad_request`. a2cdf066 is the fix.

**P121 is the product's fault, and is open.** A direct request whose instance is on the node that took it ran to its handler's end, 4.1 s after `revoke` had returned. The client then got a TLS error and not the answer.
Those that went to another node ended in time.

**P22 and P63 broke as they did at 44821816, and stay open.** One `node_lost` of 913,398 requests came 0.04 s late, with no fault on. The checker itself sent up to 0.34 s late in those seconds, which fits starvation.
Other such errors came only 0.2 s before their bound. In `patches`, 97 of 761 requests to Jetty and 5 of 756 to Node.js got 429 while three functions rolled back, those two at a full quota.
All three became 8 to 25 times slower, but the checker's median lag stayed at 3 ms. So starvation is not shown. [A release at a full quota can refuse requests](../../docs/releasing.md).

**`desk` told instances apart by host name,** which all clones share. They now draw a name in `after_clone`. The judge and the load are unchanged, and the change has had no second reading.

Not checked here: expiry, tokens after a restore, a limited token's manifests, dashboards' sessions, the audit log's bounds, `set --min` and `--reset`, the mark across calls, a pass's expiry, SIGKILL after `grace`, and the bounds of logs.

## The quota

In both records each extra process appeared within 10 ms after a real instance on the same node, and ended before that one was ready. The nodes' events show four instances.
That fits a warden's child before it has become CRIU: [J130](../bugs/bug-j130-criu-counted-as-an-instance.md). 1cf09d3 had that child too, though the checker never caught it there;
on a crowded machine it presumably waits longer for its exec. The whole run at 312b6d7 came before the fix, so P43 held there by luck. The runs from f69b9c6 on have the fix.

[The promise](../../docs/promises.md) now exempts a warm-up's process and its trial clones, which need no right. At 1cf09d3 it did not mention them. [Why that is no weaker](../decisions/small-findings.md#do-a-deploys-processes-count-against-the-quota).

## Orders and charges

P70 is left to `forktree soak`, here with its defaults and seed 270102, or 270203 and 270402 in the last two rows of the first table. No run doubled or lost an order or a charge, gave a wrong answer or broke another promise.

| Commit | Length | Load | Others' share of the CPU time used | Orders audited | Good answers | Rounds that recovered | Verdict |
|---|---|---|---|---|---|---|---|
| 6d56373 with J130's fix | 3 min | 77 to 181 | 74% | 186,262 | 33% | 1 of 12 | **failed:** too few recovered |
| 1cf09d3, beside the next | 90 s | 84 to 232 | 82% | 41,170 | 13% | 0 of 6 | passed, as it [did not judge that](../bugs/bug-j5-soak-passed-without-recovering.md) |
| f69b9c6 | 90 s | 84 to 232 | 83% | 37,922 | 12% | 0 of 6 | **failed:** too few recovered |
| f69b9c6 | 3 min | 26 to 97 | 53% | 372,807 | 67% | 8 of 12 | passed |
| f2e8121 | 3 min | 2 to 63 | not noted | 455,913 | 81% | 10 of 12 | passed |
| 310732f | 3 min | 9 to 78 | not noted | 358,039 | 64% | 8 of 12 | passed |

The second to fourth were run to find the cause of the first's failure. The old and the new code did about equally badly side by side, and the same seed recovered once the machine had more to spare.
So the machine was starved. Only the fifth began on an idle machine; why two of its rounds did not recover was not looked into.

Later code, with seed 270903:

| Commit | Length | Load | Others' share of the CPU time used | Orders audited | Good answers | Rounds that recovered | Verdict |
|---|---|---|---|---|---|---|---|
| 3b68b2f, on 6 cores | 3 min | 14 to 199 | 13% | 127,991 | 22% | 0 of 12 | **failed:** too few recovered |
| 3b68b2f, on 16 cores | 3 min | 44 to 76 | 6% | 429,451 | 75% | 11 of 12 | passed |
| f2e8121, on the same 6 cores | 90 s | 37 to 64 | 9% | 78,761 | 27% | 0 of 6 | **failed:** too few recovered |

The last two were run once each, to find the cause of the first's failure. Its six cores were 90% busy. With 16 the same seed used 11.4 cores and recovered, and f2e8121, which once recovered in 10 of 12 rounds,
failed on six too. So six cores starve the soak. The first reported no doubled or lost order or charge, no wrong answer and no breach of another promise.

At 1d3f474, with seed 271203 on 16 cores, the soak passed: 287,972 orders audited, 77% good answers, and 7 of 8 rounds recovered. Eight of its faults found no target, so its report calls the run invalid as a measurement.

## Has a promise become weaker?

[The promises](../../docs/promises.md) at 6e7e29b were compared with those at a99c5b9, and with the list. Three sentences give less than they did.

- A `min` is short of the instances whose rights are on their way to named nodes, if the quota has none to spare. P40 lists no such dip. One instance must end before the other may start, so only breaking the quota or failing the request would avoid it. The request now fails, and the sentence is gone ([J540](../bugs/bug-j540-named-nodes-take-a-minimums-instances.md)).
- A lone voter that restarts waits for half of the other nodes. That is [J101](../bugs/bug-j101-lone-voter-wholly-old.md)'s cost in availability.
- A dead site's automatic scale-out is reported after 25 to 29 s, and not 25. That is still within P42's 30 s.

## What it does not check

P115 to P118 stand for P52, a manifest's `priority`. A kill drops no unsynced write, so a loss of power is not tested.
Standby memory, automatic scale-outs and most counts of slots are the nodes' own word. "Held" means only that no breach was seen.

At 969e48b5, `calls`, `streams` and `priority` held on seed 27030310, with 37,853 requests and 21 faults.
