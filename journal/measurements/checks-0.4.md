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
