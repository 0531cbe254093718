# Checks of the speed work for 0.4

Models that wrote none of the changes made these runs. The promise checker is a program outside the project, which records what clients
and commands send and get while real nodes are harmed.

## The promises

| Commit | Scenario, all on seed 271001 | Six cores were | Requests; faults; commands | Verdict |
|---|---|---|---|---|
| bd48f636 | `faults` | shared by these three, and other work | 64,054; 20; 105 | held |
| bd48f636 | `shop` | the same | 21,141; 19; 127 | held |
| bd48f636 | `shop-drains` | the same | 19,091; 10; 135 | **three promises broke, once each** |
| cba8b605, before the speed work | `shop-drains` | its own | 15,708; 18; 194 | held |
| 65ad4651 | `shop-drains` | its own | 15,712; 20; 205 | held |

No answer was wrong. In the run that failed, small commands took 3 to 4 s and requests ran past their timeouts.

- An upload got its 502 after 7.3 s, where the bound is 7 s. That fits K19, but was not traced.
- A download was cut with no fault under way. That fits J1507, but was not traced.
- A deploy's audit entry was still `begun` at the end. Earlier runs showed that when a deploy outlasted the checker's patience.

The last two rows are a control, with no refusal or error in either. cba8b605 was not run on swamped cores, so whether it breaks these too is not shown.

## A tester's finds

| Find | At c03f4e22 | Now |
|---|---|---|
| A Node.js request inherited the last one's `AsyncLocalStorage` store, and so its buyer's identity | right | [Fixed](../decisions/receipts.md#a-leak-that-no-socket-showed) |
| A healthy replica whose sample shows the time could not start while an optional host was down | right | [Fixed](../decisions/starts-during-an-outage.md) for a date of fixed length |
| The same, if its sample says with status 200 that the host is down | right | Open, with an upgrade step |
| A Go function with `quota: 1` refuses buyers for 20 s after a handler hangs | 10 s, and its memory was lost | Open |

## A seeded test that passes by chance

`TestCrowdedFleetsComeToAFairRest` failed at 6128b661 on seed 29, and passes since later changes shifted its random draws. Nothing was fixed.
On seeds 1 to 200 it fails 8, and 4 at c03f4e22. Taking out the kept instances and the shift of service time leaves the same 8. A function of
higher priority claims room for chance peaks, about 2.5 times its load at two busy instances a site, while lower ones starve. Not claiming for
requests just over the mean left 6, and was not kept.

## A test that raced with a purge

The full run at 886e44b2 had one failure: `TestRenewalEndsOnceItsRevisionIsDeletedOrReplaced`, with "a node has removed unused snapshots since it stored this one". It deletes a
function and then called `publish`, which the purge's fence may rightly refuse. The product only calls that through `release`, which asks again, and now so does the test. It failed
3 of 720 runs before, and none of 720 after, on the same crowded cores. A second reader found it as strict.

## Pooled buffers, calls in memory and patched releases

A tester who wrote none of these ran real nodes on six cores, from 37967446 on. Every body was made from its request's id, and checked at both ends.
**No answer was wrong, and no confirmed release was lost.** Errors that the load asked for, by cancelling or by a short timeout, are not counted.

| Trial | Right answers | Other results |
|---|---|---|
| Uploads and answers of 20 KB to 1 MB, in HTTP/1.1 and 2, on 4 nodes. A Go function, Go servers in both protocols and Node.js, directly and through a Go function's call. Clients cancel and stall. | 19,382 | 3 panics, 1 500 and 3 502s: see below |
| The same after the fix, up to 1.4 MB | 9,926 | None |
| The same with late handlers, on nodes built with `-race` | 12,626 | 59 timeouts, and no race |
| 1.5% of handlers answer at or after their `timeout`, with 16 lanes | 17,765 | 157 timeouts, and 1 answer cut |
| Refreshes of 64 MB of data on 6 nodes, with 6 kills during them, 3 rollbacks and a kill of all nodes | 95,179 | Only connections to dead nodes failed |
| A rolling upgrade of 4 nodes from c03f4e22, two refreshes and a rollback, and two temporary nodes that stop | 16,612 | Only connections to restarting nodes were refused |

The kills were timed, so whether one hit a relay in mid-copy is not known. TLS was not tried.
29 kinds of call, to a private Go function and to a server, gave the same headers, identity and errors as before 06209f6f. The one
difference is that a server's short answer with a trailer stated its length.

| Find | Now |
|---|---|
| A Go function's call of over 1 MiB to a server with no `max_body_kb` panicked, since a call in memory had no `SetReadDeadline`. | Fixed. It no longer embeds a nil connection, so the compiler finds a missing method. |
| That panic's exchange went back to the pool with its upload, and another buyer's request got 502. | Fixed. Such an exchange is not used again. |
| Once, an h2c server's answer was cut, and its healthy instance was replaced for a timeout. | Fixed, and reproduced in `TestGRPCServer`. If a head came just at the `timeout`, `judgedBody` gave the probe a deadline that had passed. That one answer is still cut. |

## Backups, refreshes, the waiting room and reports

A tester used these from the documents, on local clusters of three to six nodes with crowded cores. The servers were small ones in Node.js,
Python and Java, beside a Go function and a container image. Each trial ran once, at some hundreds of requests a second at most.

| Tried | Verdict |
|---|---|
| A backup under load, with refreshes, renewals every 10 s, a delete, new secrets, a reader that stalls, a holder killed and one paused | Held. No buyer was lost, and the restore gave the latest data, secrets and split. |
| A full disk, signals, a closed pipe, gzip, a cut archive, another token, named tokens | Held. The former file stayed, and no partial one was left. |
| A restore that is interrupted, loses its node, or follows the deletion of the same functions; one of what c03f4e22 had stored; 107 functions | Held. It took 0.5 s for each small function, and is now [three times as fast](../decisions/archives.md). |
| 30 refreshes in a row in Python, 22 in Java; hooks that fail, hang, exit or redirect; 30 MB of input; the publisher killed | Held. No id repeated among 33,075 across refreshes, and no hook saw a clone's secret. |
| Odd manifests and pages, 23 spellings of exempt paths, mangled cookies, caching headers, HTTP/2, TLS, WebSockets, a restart of all nodes | Held. A pass or a place that 100 addresses copied got 8 to 32 of 500 requests through. |
| Affinity and a split, with a node killed and one paused | Held. Only those nodes' buyers moved, and none changed revision. |
| One buyer repeats the request that ends its pass | **Broke `max_active`:** each repeat freed a seat. Now it frees one at each node at most. |
| `OPTIONS` with a body, posing as a preflight | **Passed the room** before its opening. Fixed. One with no body still reaches the function. |
| A report after a node was paused for 6 s | **Said that nothing was lost or missing,** though 59 buyers were late. It now names a stall of over 3 s, and still cannot count those buyers. |
| 40 or 50 buyers 0.2 s apart, with `max_active: 3` or `max_per_minute: 60` | Open. In four runs the unluckiest was passed by 11, 6, 12 and 15 later buyers, since those who are called race for a node's turn. |
| 60 buyers at once, seconds after a split of 50 to 50 | Open. 46 got the older revision, and their cookies keep them there. Later buyers were split exactly. |

## The full run at dace36e6

Four tests failed, on crowded cores. None lost data or gave a wrong answer.

| Test | Cause | Now |
|---|---|---|
| `TestNodeWhoseDiskHangsHoldsUpNoRepair` | A race: a cancelled probe outlasted its deploy, and read the settings that the test then changed. Four more tests change them so. | A copy waits for its probes, and no test changed. With probes delayed by up to 100 ms, 3 of 12 runs raced before, and none of 12 after. |
| `TestSuccessorTakesTheMemoryThatWasTouchedForIt` | The test took a whole image for an ended fetch. In between, no memory is yet to be touched, which it read as a kernel that cannot. The node does begin once the fetch ends. | The test waits for that end, and asserts the same. With the gap widened to 100 ms, it failed twice in two runs before, and passed twice after. |
| `TestCrowdedFleetsComeToAFairRest`, seed 22 | A fleet that was short for a moment let one site claim four places. | [Fixed in the planner](../decisions/lasting-claims.md#a-fleet-that-lacks-one-instance-for-a-moment), and the test is unchanged. |
| `TestWhatEachReleaseStoredOpensWhole` | Go's build cache was pruned by hand while an old release was being built. | Nothing to fix. |

## Large releases, the upgrade, spacing and splits

A model that wrote none of these changes tried 77064fe0 with the commands, on three voters of one site on one machine. **The whole suite shared the cores throughout,** with a load average of 85 to 140 on 32,
so times and refusals are noisy. Every checkout's answer was computed again from its specification, and compared with its snapshot's other answers. **None was wrong.**

### Large releases

The checkouts had heaps of 220 MB, and each node was held to one core. Node.js's successors were [plain](../decisions/quick-successors.md), at 299 MB for 181. Go's first kept its size, and a later one took 218 MB for 175.
Each row ran once in each runtime, at 15 requests a second. The first seconds after a first deploy or the restore, with no instance yet, refused 12 to 59.

| Tried | Verdict |
|---|---|
| A deploy with 1% new data, a refresh through the hook, and rollbacks past both | Held. One request was refused, in Node.js. |
| The base's stored file damaged in four places, on the publisher before a refresh, and on the second holder before a deploy | Held. Both published, the node logged its bad copy, and the second of those revisions served again after a rollback. |
| The second holder killed with 30 to 40 MB of its copy written | Held. The third node took the copy, and the command succeeded. |
| The publisher killed likewise | Held. The command said that the snapshot may not be published, and it was not. The former revision kept serving, and no partial file outlived the restart. |
| All nodes killed, their caches deleted, and then two rollbacks | Held. Only the kills lost requests, until instances ran again. |
| A backup under load, a restore onto an empty cluster, a rollback and a further deploy; Node.js only | Held. The checksums of all offers in three plain revisions equal those of the server started by hand. |

### The upgrade from c03f4e22

Both checkouts had heaps of 30 MB and 40 requests a second each, behind a balancer that reads `/readyz`. The first two runs also made the backup, and afterwards deployed both again and rolled back to 0.3's revisions, which held.
HAProxy's step was not tried.

| Run | Refused with 429 while the nodes were replaced | Of about |
|---|---|---|
| First | 14 | 3,200 |
| Second | 75 | 3,600 |
| Two more, at the same time on the same cores | 19 and 67 | 4,100 each |
| Beside those, c03f4e22 restarted as itself | 149 | 4,400 |

No connection failed, and there was no 5xx. **These runs do not show that none is lost.** The control lost more, and the first run also refused requests while no node was being replaced, so we infer that crowded cores were the cause.
In the second run a voter was stopped 0.4 s after the one before had opened, and warned that etcd could not spare it. So `/readyz` alone does not say that a voter is back.

### What spacing costs

Two Node.js replicas of eight lanes made no outbound call. 7b34c59b and 77064fe0 ran at the same time on the same two cores, six times. Throughput is that of 16 clients who wait for each answer, and the typical request is at 120 a second.

| Limit; the handler takes | Change in throughput, % | Change in the typical request, ms |
|---|---|---|
| 20; 50 ms | -5, +1, -11, -4, -3, -5 | +4, +3, +89, -90, +6, +6 |
| 20; 10 ms, and 200 ms one time in ten | -12, -9, -22, -15, -6, +6 | +7, 0, +32, +27, +3, +19 |
| 400, which spaces nothing; likewise | +3, -11, +19, +21, -12, -12 | +1, -20, -80, 0, 0, 0 |

An ample limit shows no cost, and that row gives the noise. **A limit under twice the lanes costs a little, though the server never calls the host and the limit covers every lane.** Throughput was lower in 10 pairs of 12.
So [the claim that a full instance loses no answers](../decisions/spaced-requests.md) is doubtful where handlers' times are uneven, since one slow request spaces the quick ones after it. That was not traced.

### Splits, drains and overload

| Tried | Verdict |
|---|---|
| 50/50 and 90/10 at quotas of 3 and 4, begun and ended under load, four times each beside 7b34c59b | At a quota of 3 the second revision now gets buyers, where it got none. Over a split's first 7.5 s, its half was 23 to 29% at a quota of 3 and 33 to 45% at 4, for 0 and 15 to 19%. |
| The refusals in those runs, of about 12,900 | **159, for 48 at 7b34c59b.** Most came in spells when both clusters refused, and 21 came as one split began. An instance must end before its right can join another, which may be the cause; it was not traced. |
| Two drains of the node that all buyers enter at, one during a split, at a quota of 3 | 6 of 3,263 were refused, and no buyer with a cookie changed revision. |
| Four times what the only instance can serve, at a node that has none; three runs beside 7b34c59b | Held. Both served 418 to 455, and the typical refusal took under 1 ms. The slowest 1% of refusals took 211, 107 and 6 ms, for 32, 12 and 5. None took over 216 ms, at a deadline of 250. |

## The upgrade again, on quiet cores

The 429s of those upgrades were the crowding. At 42f23c9c, three clusters with eight idle cores each went from c03f4e22 node by node, while a Go and a Node.js checkout sold.
All 9,405 requests were answered rightly, and the slowest took 51 ms.

The reproductions of PA1, PA2, PA4, PA5 and PA8 are right at that commit. PA7's still reports one message of four: a server's 103 does not reach a client in HTTP/1.1, as the manual says.
