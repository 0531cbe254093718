# Tests that changed for 0.4

A model that had written none of the changes read every change to an existing test, to the checker and to the checkout examples, from
cba8b605 to 2f6ffca4. It ran none of them. It found no limit, seed or workload of a fault test eased.

## Weaker, and not explained by the product

| Test | What it no longer catches |
|---|---|
| Those of `echo_test.go`, in runtime/process | They ran Node.js, Jetty and Tomcat with `FORKTREE_KEEP_ALIVE: on`, and now run the default. Since this reading, the tests of late writes and of answers by hand run both ways (990d06d2). The others, and so Tomcat, run only the default. |
| `TestSuspectThatOthersReachHidesNoDeadNode` | It checks that the suspects do not explain the missing rights, but not that all holders are then probed. That check has since been put back. |

## They ask for something else, since the product changed

| Test | What changed | Verdict |
|---|---|---|
| Those of hung Go handlers | [The first hang no longer ends an instance](../decisions/hung-handler-alone.md). Three tests hang two handlers, one stops its instance itself, and `TestBadGuestCostsOneRequestAndOneInstance` lost its row for a sleep. | As strict about the work: receipts are still due just after the handler is given up. They allow the only lane to be taken for one more `grace`, as the manual now says. An expected failure became an assertion, and a spin is the new one. |
| Those of hidden requests | [Such a server now gets no such body](../bugs/bug-k47-a-request-hidden-in-a-body.md). | Stricter about what runs. A handler that would read the body properly used to get it, and its request now fails. The changelog says so. |
| Those of J1880 | [Replicas without their data are refused or replaced](../decisions/starts-during-an-outage.md). | Stricter. Two excuses are gone, and the expected failure is narrower. |
| Those of late writes and answers by hand | [Receipts](../decisions/receipts.md) | Stricter: the next buyer may no longer get a 502. Some wait for a receipt before they count connections. |
| `TestBackupHoldsEveryKeptRevision` | It follows the manual's recipe, and deletes the function meanwhile. | Stricter. |

## The lab's own rules

| Rule | Verdict |
|---|---|
| Silence shorter than promise 3 allows is unchecked, and not a violation. | Weaker, and right: the promise had not been broken yet. The run is invalid, so it cannot pass. Only a fleet's merge sets that time; `bench`, the soak and the fault tests still count any silence. |
| A stopped node is no place for a second site's copy. | Weaker, and right: promise 1 asks for a second site only if one can be reached. Two copies are still needed, and a new row shows that a stop excuses no silence. |
| In `TestOutages`, a frozen site's buyers go to another site. | As strict. But this is the lab's client, so **figures for a frozen site are better than earlier ones for a reason outside the product**. |

## Removed with their code

Three tests of 0.2's protocols, beside which no node starts. Three of the cork and the rewriter in front of net/http's HTTP/2, which
[the gateway's own server](../decisions/one-http2.md) replaced; the test of a trailer that crosses a reset stays. `BenchmarkRound`
replaces `BenchmarkControlTraffic`.

## As strict as before

- The gateway's tests of slow clients and hogs changed only in names and types. Those of `test/bots` that fill a gateway set
  `--client-memory-mb`, which turns the default's allowance for connections off.
- No existing test of the simulator changed, and no test that awaits a scale-in. `TestCrowdedFleetsComeToAFairRest` passes its 30 seeds
  by chance: of 200 seeds, 8 failed in a separate run, and 4 at c03f4e22.
- `TestWithImagesOnDemand` became 29 tests named `TestOnDemand…`, which run the same 29 without standby.
- Four test servers now say `concurrency: 1`, which is what they had.
- The checkout examples gained `COMPUTE_MS`. At its default of 0 they do the same work.
- The tests of the router, the mesh and the images follow renamed calls, with the same values.
- Most tests now run in a process with two cores, so fewer of their goroutines run at the same instant than before.

## The promises

`docs/promises.md` did not change. The threat model gives up one thing: a leaked join token can now also pose as the shop to a client
that resumes a TLS session.

## A second reading, from 04995846

Another model that had written none of the changes read every change to an existing test and its data, up to 569c3f13. It ran only
the tests that it changed. These are a model's verdicts. No test of 04995846 was deleted, and the checker did not change.

| Test | What changed | Verdict |
|---|---|---|
| `TestHungRequestDoesNotEndItsNeighbours`, `TestCloneTakesRequestsAtOnceUntilTheirTimeout` | [A server with several lanes outlives a timeout](../decisions/failing-instances.md). | They did not show the new risk. Now the hung handler answers while the next request is open, which must get its own answer. One lane still ends the instance. The handler's locks and writes to memory do meet later requests, as a neighbour's would; the manual now says that it goes on. |
| `TestOneTimeoutDoesNotCostAServerItsStreams` | The pool counts the eight timeouts, and a test in plan/instances holds that. | Weaker: nothing joined the two halves. It now asks for the error that the pool counts. No test takes a real server through all eight. |
| plan/fencing's data | Two rounds and a last look replace three rounds and a last look. | As strict about the new rule; the rounds of 900 ms keep two of them short of a decision. Who may be fenced is the same. **But a node that is silent for 3 to about 4.5 s was spared, and now is not**, as the changelog says. The test adds the last look's second by itself, so a test in control/fence now checks that it is waited for. |
| `TestProcessorsFollowTheLoad` | [One processor is kept](../decisions/one-processor.md) until it is over 95% full twice running. | As strict: it holds both sides of the new rule. |
| `TestALargeSiteSendsFewerMessagesWhileNothingChanges` | 5 messages a second at 136 nodes, for 14. | It still bounds both ways. A dead planner of such a site is noticed about 125 ms later. |
| agent's `dead-planner` | A site with nearly its share gets no spare rights. | As strict: the same instances, and the same 42 rights. |
| The soaks | Four keep their workload with `--troubles=false`. The one with the defaults gains troubles. | Harder. None now runs calls without troubles. |
| `TestSpellingsOfAFunctionsAddress` | The call no longer crosses a socket. | As strict: the same five addresses and results. |
| The fake `Progress` in control/publish | It says which node has an image. | As strict. It still reports no instance, so it holds no release back. |
| `TestNodeThatGoesBackToTheOldReleaseCannotRewriteANewerRecord` | Before its rollback it waits for every node to register, and not for one `status`. | As strict: only its setup changed. |
| `TestAnOnlyHolderRefusesWhatItCannotQueue` | It came and went with 78b81b95. | Right: a fault test failed, and the product was changed back. |
| `TestUnmodifiedServersAreCloned` | It gets four cores, for two. | The same assertions, with more room: it no longer shows that six servers can warm up at once on two cores. |
| test/kube, which is new | It repeats `scale` until that succeeds. | **It shows that a total is reached, but not that one command reaches it.** It repeats after any error, and not only after the slow answer that its comment names. Left so. |

The others gained cases, follow renamed calls, or became stricter: a kept request may take two reads and a half, for three and a half.

A third model, which also wrote none of them, read the files that had lost lines, and ran nothing. It found no limit or seed loosened.

| File | Verdict |
|---|---|
| test/upgrade's `rolling_test.go` | The same assertions, but **narrower:** it no longer meets a rollback before every node has registered, and its wait no longer runs `status`. |
| test/cost's `native_test.go` | The same measurement, but nginx has 2,048 connections for 512 and strips the path's prefix. Older figures may not compare. |
| The checkout's `payment.go` | As heavy, unless the provider sends `locked_ms`. It then fails payments without a call. |
| `soak_test.go` | The same seed, length and rate. It did not check whether the verdict excuses more under troubles. |
| `ledger.pml` | Broader. Its planted flaws have two nodes, so none tries the guard for a third. |
| `site_test.go`, `web_test.go`, `layers_test.go` | As strict, or stricter. |

## A reading from dec84c24

Another model that had written none of the changes read every existing test, golden file, scenario, example and generator of the lab that lost lines, up to 2627d40e.
It ran only the tests that it changed. No test was deleted, no scenario's load changed, and no seed, limit or timing of a fault test.

| Test | What changed | Verdict |
|---|---|---|
| `TestRenewalIsOverdueOnlyOnceItHasHadItsTime` | 46 and 48 minutes of an hour, for 31 and 33, since a renewal may wait out a peak. | As tight about the new rule, and still no clone starts past `max_age`. **But `status` tells of a renewal that silently does not come with 13 minutes left, for 28, also with no peak.** A failed one it tells at once. The changelog says so. |
| `TestAWaitingRoomShowsInTheDashboardTheReportAndTheLog` | It had come to want any count above 0, to get round an undercount. | Eased, and strict again: seven buyers come in the room's first moment, and the page and the report must say 7. |
| `TestNodeOfTheLastReleaseServesBuyersWithAffinity` | It deployed `affinity` beside c03f4e22, which [is not safe](../decisions/versions.md#format-5-a-note-is-no-guard). | Wrong, and replaced by its reader, so that wants a second look. The deploy must now be refused. The same buyers are bound by a split, to a revision and not to an instance. The tests of going back and of stored data now run c03f4e22 too. |
| plan/source's `crawl` | The last copy ends at 2,538 ms, for 2,651, and the holder sends 1.26 images, for 1.30. | The same input, and a better result. |
| `TestDashboardWorksOutLossesAndLatenciesAndFitsAPhone` | 257 lost, for 250. | The same input. Its seven 5xx now count as lost, which is stricter. |
| `FuzzHandOver` | It parses a copy, since the parser now works in place. | As strict: the encoding must equal the untouched input. It has one more seed. |
| `TestSuccessorIsHeldBackOnlyBrieflyAndOnlyOnABusyNode` | A node with four clones is no longer held back. | The same three cases, with one clone, and a fourth for the new rule. |
| test/kube's `scale` | It repeats only if no node answered its ping. | Stricter: it had repeated after any error. |
| `TestEveryFetchEnds`, `TestEachRequestInLineGetsItsOwnAnswerOrHasNotRun`, test/ops' tracing | Spares, more callers, more attributes. | Stricter. With several followers allowed, only some rounds have the former single one. |
| The depot's tests of a successor's memory | They wait for the base's fetch to end, and not only for a whole image. | As strict: only their setup changed. |
| The dashboard's scene | Its fake server falls back to the checkout for any unknown function. | As strict. |

The others follow renamed calls, with the same values.

| The lab and the examples | Verdict |
|---|---|
| [The browsers' own TLS](../decisions/cheap-browsers.md) | By its code, the node does no less than for Go's client before: a full hybrid handshake with fresh keys of its own, a signature, and now a ticket. A test holds the curve. **A real browser is heavier than either:** it sends a dozen headers, where these send three. The client no longer checks the certificate or the signature. Weights are asked for in HTTP/1.1. |
| [The link model's lumps](../decisions/link-model.md#crowded-flows) | No link is faster, and bytes come up to 8 ms later. But the model takes less of the shared cores, and a node reads less often. **So a comparison on one machine with an earlier commit flatters the product,** as the journal says beside `small-sites-burst-24`. The model's benchmark now writes four records at once, so its earlier figures do not compare. |
| The checkouts' `refresh` hooks | A checkout does the same work, and the lab's releases are still whole deploys, so no scenario is lighter. But these two examples are no longer servers with no change for forktree, and their renewals and `forktree snapshot` use the hook. |
| The checker's time for an answer | Longer by one `timeout`, only where a function has a waiting room. **Promise 3 gave that up:** it now allows such a function 10 s more. |
| `FirstCopy` | It also counts a copy that is whole after the run's end, so the tail can only look longer. |

## The upgrade test of bonds is strict again

A later reader found `TestNodeOfTheLastReleaseServesBoundBuyersAndGetsNoKeyThatItWouldLose` eased. It excused a move onto the old node, and its last step would have passed with the cookie ignored.
The old node runs a request on either revision, so that excuse is true wherever it has instances. The test now also runs with the old node at `--room=0`, where nothing is excused and both revisions must have had a buyer.
In its last step the function must see the bond that the gateway handed on. And every answer of an upgraded gateway must set the cookie exactly if the revision has changed.

| A mutation of the gateway | Steps that fail |
|---|---|
| It reads no cookie | All three |
| It sets cookies rightly, and routes without their revision | All three |
| It hands no bond on | The last |

## A reading from 7b34c59b

Another model that had written none of the changes read every test that lost or changed lines, up to a8978edd. These are its verdicts, by reading; it ran only the tests of plan/route, snapshot and test/docs.
No test was deleted, no scenario or example changed, and no seed, limit or load of a fault test.

| Test | What changed | Verdict |
|---|---|---|
| `TestNodeOfTheLastReleaseServesBoundBuyersAndGetsNoKeyThatItWouldLose` | As the section above says. | Stricter than at 7b34c59b. Its first form, at 934ff06e, held buyers to an instance, which no cluster with an old node can now be asked to do. Two small things went: every request has the same name, so an answer to an earlier one would pass, and no cookie jar reads the cookie's attributes. |
| `TestPlacesOutliveASiteAndTheJoinToken` | After the restart of all nodes it waits for 150 known buyers, and not 100. | The same assertions and load, but **narrower: a fault test's timing changed after a failure, and the product did not.** A newcomer can pass those who have yet to ask again. The manual now allows that, and no test bounds how long it lasts. |
| test/conformance's "work after the answer" | Each order must be confirmed at once. | Stricter: the last 14 of 70 answers had not been looked at. |
| test/docs | The known issues have a page, with several tables. | As strict: rows and expected failures must still match one to one, and the README keeps its limit. As before, prose may name an issue that has no test, and it names two. |
| `TestRequestOutlastsATableThatListsANodeWithNoInstance` | Two more cases. | Stricter. The former two have the same values, and all four keep the bound of one offer for each table. |
| wasm's `Overrun` | The wait for the pipe has the function's `timeout`, and not 1 ms. | As strict: the request must still be overdue after 1 ms. It reviews the request itself, so its callers no longer go through the timer in `run`; the tests that use `timeOut` do. |
| `TestEachEndingIsRecordedAsItWas` | Silence must say how far the request got, and a stalled answer is a new case. | Stricter. |
| `TestArchiveGivesAnotherClusterTheSameShop` | It looks for the name with its quotes. | As strict about a record in the clear. |

| The lab | Verdict |
|---|---|
| [Buyers who leave a site take turns to connect](../decisions/leaving-a-site.md) | The same requests are due at the same times, and the wait counts. But a slow link gets far fewer handshakes, and a request that was never sent is lost without breaking promise 3. **So a lost site's figures do not compare with an earlier lab's.** |
| The checker | It only adds a detail to a message. |

### The product's changes, by the same reading

It found no wrong answer, lost data, or wait or queue without a bound. The linter had no finding, and no six lines were written twice.

| Change | What was looked for | What holds, and what it costs |
|---|---|---|
| [A refusal with time to spare](../bugs/bug-refused-with-time-to-spare.md) | A request that goes round for ever | Each refusal closes the window, the deadline ends the tries, and a parked request is in the queue of 4,096. It is routed again only with a new table, so it may wait a period of 25 to 200 ms where it was refused at once. A peer whose queue is full by its count, with a short wait, is also taken for roomy. |
| [Successors](../decisions/quick-successors.md) | Old nodes, and two names for the same contents | A plain chunk's head is byte for byte that of c03f4e22, and nothing is published beside such a node anyway. A publish seals once, and both copies and any retry of its record use that manifest. A second name only makes an unchanged deploy a new revision, which the manual does not rule out. Sealing a large successor now waits for its base, up to 10 s and the indexing, where the two overlapped. |
| [Rights in pairs](../decisions/canary.md) | A function that is left with no instance | Only one lone instance ends at a time, and not at the floor, nor while another starts or a right is on its way. |
| [Spaced requests](../decisions/spaced-requests.md) | A long wait, or an instance that ends meanwhile | The waits end at half of the deadline, 0.5 s, or the time to start by. An instance that has ended gives `ErrNotStarted`, and the request is placed again. No test has that case. |
| Overdue bonds | A client that marks itself | The gateway drops a client's `Forktree-` headers, and a cookie's instance counts only if it names a member. |
| [Bonds that insist](rare-failures-0.4.md) | A buyer who is held for a revision that has gone | It gives way after 6 s, or at once when the revision has no share. Its test holds the router's rule; none holds the 6 s. |

A sample of the manual's cuts had lost three limits that still hold, and the upgrade's backup relied on a mark that 0.3.0 ignores. All four are mended.
