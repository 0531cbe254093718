# Promise checks for 0.4

A model that wrote none of the changes ran the [outside checker](promise-checks.md), unchanged, after the work on fencing, rights, routing,
saturation, failing instances, planning periods and Go calls. One cluster ran at a time, on ten cores of a busy machine. Random faults
lasted 100 s. Each seed was new and ran once, and these are all the runs.

| Commit | Scenario | Seed | Requests | Faults | Commands | Verdict |
|---|---|---|---|---|---|---|
| 37967446 | `fence` | 13201 | 23,810 | 8 | 5 | Held |
| 37967446 | `faults`, with fencing | 13202 | 54,333 | 38 | 157 | Held |
| 37967446 | `sites` | 13203 | 3,586 | 7 | 8 | Held |
| 37967446 | `shop` | 13204 | 14,716 | 35 | 175 | Held |
| 37967446 | `strand` | 13205 | 12,477 | 3 | 6 | Held |
| eb57de01 | `isolated` | 13206 | 6,874 | 1 | 2 | Held |
| eb57de01 | `servers` | 13207 | 776 | 3 | 7 | Held |
| 9970b09c | `leads` | 13208 | 8,929 | 3 | 1 | Held |
| 9970b09c | `drains` | 13209 | 7,994 | 10 | 9 | Held |
| 9970b09c | `shop-calm` | 13210 | 14,529 | 7 | 185 | Held |
| 569c3f13 | `external`, with fencing | 13212 | 48,570 | 34 | 167 | Held |

Seven faults of each shop are short freezes in its set-up. The judge caught every record that was spoilt to test it; `servers` has none.
In `fence`, a frozen node and a killed one were both powered off after 3.4 s, and the nodes that had to be spared were.

## What these runs do not show

- **A server's instance after a timeout.** The checker's list of promises says that it ends once its other requests are answered (P252).
  That [changed on purpose](../../docs/servers.md#failing-instances), and the checker judges neither rule.
- **Large calls.** `shop` held at 37967446, where a Go function's call with a body over 1 MiB could fail another buyer's request. A tester
  found that, and 464c1537 fixed it.
- **The new rules themselves.** No scenario aims at saturation, weights, an instance that answers only 5xx, or the rights that the busiest site gives
  up. These clusters are too small for planning's periods to grow.
- **The other scenarios,** among them `churn`, `skew`, `grey`, `shop-drains` and `expiry`, for lack of time.

## After the waiting room, affinity and backups

Another model that wrote none of the changes since dec84c24 gave a copy of the checker four more scenarios. One cluster ran at a time, on a
busy machine. Each seed was new and ran once, and these are all the runs.

- **`queue`** has six nodes, and buyers who keep cookies, obey `Retry-After` and make three steps, each at any gateway. A Go function and a Python server
  have `waiting_room` and `affinity`, and get about twice the buyers that they can serve. A third function is split evenly. A site is killed, then the lead;
  then come a cut, a frozen node and killed instances. A backup is taken every 5 s beside releases, and the last that met a fault is restored on empty disks.
- **`queue-storm`** is the same with the random faults of `faults`.
- **`ahead`** keeps 50 clients on two Go instances of each of two functions, with one and three lanes. An instance is killed or frozen each second, beside
  deploys and failing nodes.
- **`shares`** splits functions evenly under a light load, and kills a node after 25 s.

| Commit | Scenario | Seed | Cores | Requests | Faults | Verdict |
|---|---|---|---|---|---|---|
| 90c46d82 | `churn` | 16301 | 10 | 26,789 | 24 | Held |
| 90c46d82 | `queue` | 16303 | 10 | 76,178 | 12 | **Order broken** for 21 buyers, 2 after tracing; 7 changes of revision, all allowed |
| 90c46d82 | `ahead` | 16304 | 10 | 103,824 | 64 | Held |
| 90c46d82 | `faults`, with fencing | 16302 | 10 | 54,340 | 34 | Held |
| 0d2c6cec | `queue-storm`, with fencing | 16306 | 10 | 96,419 | 31 | **Order broken** for 18 buyers |
| 0d2c6cec, printing its followers | `ahead` | 16307 | 2 | 50,397 | 49 | Held |
| 0d2c6cec | `shares` | 16310 | 2 | 4,136 | 1 | **5 buyers lost their instance**, 5 s into a split |
| 2627d40e | `orphans` | 16308 | 2 | 2,403 | 9 | Held |
| 2627d40e | `stored` | 16309 | 2 | 7,874 | 4 | Held |
| c03f4e22 | `shares`, one function with no affinity | 16311 | 2 | 1,534 | 1 | Held |
| 79a400b3 | The same | 16313 | 2 | 1,521 | 1 | Held |
| dec84c24 | The same | 16314 | 2 | 1,392 | 1 | Held |
| c03f4e22 | The same, 11 s after the split | 16315 | 2 | 1,426 | 1 | Held |

The judge caught every record that was spoilt to test it, but none of those tests the new rules below.

| Promise | How it was judged | Result |
|---|---|---|
| One right answer or an explicit error, at most one run, the quota | As ever, with the room's 10 s added to the bound | Held in every run |
| Nobody loses a place | Each answer that says to wait leaves the cookie's buyer and number as they were; every buyer finishes | Held: 138,385 answers, 7,678 buyers |
| A buyer who is in stays in | No later request is told to wait, or refused before `timeout` | Held: 15,491 requests. In the storm 43 were refused after the whole hold |
| Order, but for a few seconds | Nobody is still told to wait after 5 s' worth of the nominal rate, and ten, have passed them | **Broken for 20 of 7,217.** 98.2 to 98.8% of pairs were in order |
| A buyer keeps an instance | With no fault or release in the last 10 s, and no long wait | Held for 2,178 steps of the queues; see below for `shares` |
| A buyer keeps a revision | While an instance of it is in reach | Held for 5,471 steps. In 19 more none was in reach |
| A backup is whole or fails, and restores one moment | The restored split is one that stood during the backup, and every gateway answers rightly | Held: 33 backups, one of which failed as its node was killed; two restores |
| A request that was handed ahead neither runs twice nor vanishes | The witness's count, and no more failures than the killed instances had lanes | Held for 94 kills. In the second run 35 instances ended with two to eight followers |

### What was found

- **The door is a lottery.** A buyer who is called and finds no instance tries again beside those who are called later, with no better chance. So the
  delay has a long tail, and faults lengthen it. The unluckiest were turned away about 7 to 15 times, got in about 12 to 24 s late, and were passed by up to 363.
  The manual said "a few seconds, or under ten places", and now states the tail. **It is not fixed.** Holding an overdue buyer like one who is in would
  shorten it, but after a restart of all nodes many may be overdue at once, beside buyers with passes. That needs the room's model, and was not built.
- **A split of a function with as many rights as nodes can give one side nothing.** With a quota of 6 on six nodes and an even split, the older
  revision got none of 457, 461 and 507 new buyers in 32 s, with or without affinity. With a quota of 24 it got 44%. It got 33% at c03f4e22 and 27% at dec84c24, in one run each.
  That looked like a regression, but c03f4e22 too gave it none of 475 when the buyers came 11 s later. So the defect is old, and quicker standby probably only brings it sooner:
  once every node holds the image, each has one right, and none gets the second that a split needs. The manual allows less on such a node, so the judge does not count it. **It is not fixed.** It also left the queues few buyers on the older revision.
- **A split's start can move bound buyers.** A node had two instances of one revision, and ended one to run the other revision. The manual allows a move at
  a release, and the judge had not counted a split's first seconds as one.
- **Copies on throttled links report many orphans:** 1,086 in `churn`, of which 1,084 were rescued. In the one copy that was traced, silences of about 200 ms, TCP's least
  timeout, counted as a frozen parent. No answer was wrong. It was not compared with a build that has no spare sources.

**The judge was corrected twice after `queue`,** with the same limits. A buyer whose own request hangs at a frozen gateway cannot ask, so those who get in
meanwhile do not count; that left 2 of the 21 in the same record. And a change of revision behind a cut, or with no living instance of the first, is what the manual says.

**Not checked:** a server's `refresh` hook, `opens` and the caps, `done`, a room with callees, a restart of all nodes with a queue standing, a flood's early refusals, and the shops.

## After the last fixes

A model that wrote none of the code ran the checker and its copy once more, and gave the copy the scenarios below. Up to four clusters ran at once, two on each ten cores, beside
the whole test suite, so no figure here is one of speed. Each seed was new and ran once, and these are all the runs. [The list of promises](promises-0.4.md) was brought up to date beside them.

- **`plain`, `donor` and `rotten`** release a heap of 320 MiB again and again on nodes with two processors. Each release but the first meets a kill, a freeze, a cut, an empty disk or a
  damaged file at a holder of its base, which is often the publisher. Every gateway then asks for a digest of the whole heap. At the end all nodes are killed, and must serve from their disks.
  `plain` deploys data that has moved, and refreshes it. `donor` only refreshes, and so does `rotten`, whose only fault is damage.
- **`hook`** does the same to a Python server with a `refresh` hook and `--input`.
- **`handback`** sells near and over capacity through three nodes with no room. One address floods a second function with 700 requests a second, a third waits for a full database, and one node is held to one core.
- **`spaced`** has a server with 40 lanes and 10 permits, whose database does four things at once. It opens a connection for each request.
- **`pairs`** moves splits and lowers quotas of 3, 5, 6 and 7 on six nodes, under overload and the random faults of `faults`.
- **`tried`** rolls back at a full quota, as a secret changes.

A traced build prints a line on the paths in question, and is otherwise the same.

| Commit | Scenario | Seed | Requests | Faults | Verdict |
|---|---|---|---|---|---|
| 77064fe0 | `faults`, with fencing | 19302 | 55,906 | 24 | Held |
| 77064fe0 | `queue` | 19303 | 161,953 | 17 | **1 change of revision**, 19 of instance, order broken for 4 |
| 77064fe0 | `shop-drains` | 19304 | 15,706 | 17 | Held |
| 77064fe0 | `plain` | 19305 | 10,026 | 24 | Held, in 21 releases |
| 77064fe0 | `hook` | 19306 | 10,727 | 19 | Held, in 15 refreshes |
| 77064fe0 | `handback` | 19307 | 113,316 | 14 | Held |
| 77064fe0 | `spaced` | 19308 | 17,221 | 15 | Held |
| 77064fe0 | `donor` | 19309 | 9,761 | 22 | Held, in 19 refreshes |
| 77064fe0 | `pairs`, with fencing | 19312 | 28,322 | 22 | Held |
| 77064fe0 | `shop` | 19313 | 17,177 | 26 | **One process over the quota, twice:** rollbacks' trials |
| 77064fe0 | `flood` | 19314 | 13,977 | 0 | Held |
| 77064fe0 | `churn` | 19315 | 27,249 | 19 | Held |
| 77064fe0 | `shares` | 19310, 19331, 19332 | 3,974; 4,403; 4,323 | 1 each | **23, 12 and 6 changes of instance** |
| 7b34c59b | `shares`, in turn with the last two | 19321, 19322 | 4,346; 4,390 | 1 each | **7 and 8 changes of instance** |
| ddb1ad65, traced | `donor` | 19316 | 4,050 | 9 | Held |
| ddb1ad65, traced | `handback` | 19317 | 52,246 | 9 | Held |
| ddb1ad65, traced | `spaced` | 19318 | 6,031 | 4 | Held |
| a8978edd, traced | `rotten` | 19341 | 4,413 | 11 | Held, in 9 refreshes |
| a8978edd, traced | `tried` | 19342 | 2,850 | 0 | **One process over the quota, three times:** the same |
| c03f4e22 | `tried` | 19343 | 2,689 | 0 | Held |
| a8978edd | `queue` | 19345 | 158,328 | 17 | **5 changes of revision**, of which the judge saw 1; 20 of instance, order broken for 3 |
| a8978edd | `external`, with fencing | 19346 | 55,272 | 30 | Held |
| a8978edd | `queue`, with the Go function behind its room split too | 19347 | 160,464 | 16 | No change of revision; **14 of instance, order broken for 9** |

`faults`, `shop`, `shop-drains`, `flood`, `churn` and `external` ran on the unchanged checker. The judge caught every record that was spoilt to test it.
In no run was an answer wrong, a request run twice, one left unanswered past its bound by a living gateway, or a release confirmed or served before it was on two disks.

| What changed | That it was reached | Result |
|---|---|---|
| A request waits for a peer that handed it back | 39 such refusals in the traced run | All requests ended within the bound. With a `deadline` of 1 s, the slowest 429 took 1.9 s |
| A successor stays uncompressed | Its files had 332 to 335 MiB, and the first one 249 | Every answer was right, and lost or damaged copies were made again |
| A successor takes its base's chunks | 53,205 chunks as they were sealed, and 54,197 at the second node | The same. Of nine rounds of damage in the traced runs, a donor's read met only one |
| Two rights or none in a split | With a quota of 6 on six nodes, the older revision got 25 to 45% of the new buyers in three runs. At 7b34c59b it got none in two | The quota held at all 379 counts of `pairs` |
| Spaced requests | 6,636 turns in the traced run | At most 10 calls were open. 55 of 23,252 requests had their connection refused |
| The `refresh` hook | 10,289 answers showed refreshes | Each had exactly its revision's |
| Floods | Three quarters of the flood were refused | Nothing that was refused had run. Buyers beside it lost none of 153 before the faults, and 3 to 5% with them |
| Weights | The least was 3 | All 4,270 readings were from 1 to 100 |

### What was found

- **A rollback's trial runs beyond the quota.** In `shop`, both extra processes were of the revision that a rollback was about to return to. They lived under 0.5 s and answered no client.
  In `tried`, each of the three began within 40 ms of a traced trial. c03f4e22 exempted only the trials of deploys and renewals, and tried no Go function for a secret that it reads at run time.
  The manual now exempts rollbacks too. So the rights are sound, but **the promise is weaker**. The judge was left as it is, and will report this again.
- **A buyer can change revision while its own is in reach:** 6 of 8,890 steps, in a split function with no waiting room. Behind a room, none of 6,538 did. One came 0.7 s after its site was killed, and one just after its instance had ended on a node that had been frozen.
  Four were bound to an instance behind a cut, and took 0.3 to 0.9 s; two of those entered at a node that was serving their revision. By the code, a bond gives way after a few tries; we did not trace them.
  **It is not fixed.** The manual said "an instance in reach", and was changed after the first of these runs to "that a few tries find".
- **A split's start moves bound buyers,** as before, and in the runs in turn about as often as at 7b34c59b. Those that were looked at came 3 to 12 s after the split, and kept their revision. **It is not fixed,** and the manual now names it.
- **The door's tail remains.** 16 of 14,120 waiting buyers were passed by more than the judge's limit, the worst by 343. 98.9 to 99.5% of pairs were in order.

### Is the copy's judge as strict?

For the original's promises it is, but that it accepts a 429 `waiting` from any function. In all five records of `queue` and `queue-storm`, only functions with a room gave one.
The two corrections are to the copy's own rules. Their earlier text was not kept, so those records were judged again without them.

- **Order.** The excuse covers only the time that a buyer's own request hung at a frozen gateway, which is sound. Without it the five runs have 21, 18, 8, 3 and 11 cases, for 2, 18, 4, 3 and 9.
- **Revisions. This correction is too loose.** It excuses any change during any cut or loss of packets, wherever the instances are. The 28 excused changes of the first three runs had no instance in reach.
  The four of seed 19345 had, and are counted above. The rule should ask which side of the cut each instance is on.

**Not checked:** that saturation's limit engaged, or that a weight moves buyers; a server that keeps a pool of connections; a large image of a server, or real disks; `opens`, the caps, `done` and a room with callees;
and a loss of power.
