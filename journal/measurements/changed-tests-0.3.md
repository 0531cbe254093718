# The tests that changed for 0.3, read by someone who did not change them

Replicas and the clone contract deleted several hundred tests and rewrote many more. A changed test must be as strict as the one
that it replaces, so the changes since c10dbb62 were read against the old versions. The tests that were deleted with the guessing
were judged by their names and their successors, and not line by line.

## Fault tests

No limit, timing, workload or seed changed in `test/faults`, in `lab/check`, or in the planner's text scenarios. The checkout examples
gained only `clone: true`. Every manifest file in the repository says `clone:`, and no test of forks, pagers or the wall had become one of replicas.

## Weaker without need, and restored

| What was lost | Now |
|---|---|
| `TestCallOnALaterRoundIsFoundAtDeploy` went, and so did the check. A Go loop that calls on every tenth tick passed the deploy with no `background_hosts`. That check reports what it saw, so it should have stayed. | The trial again makes up to 64 later rounds, for 2 s at most. The test is back, and failed before that. |
| A fresh Go clone could hold 10 MB of its own. The successor allowed 16, to suit replicas. | 10 for clones. |
| `TestTimeoutCostsNoOtherRequestsWork` changed to a handler that never returns, since one that returns no longer ends its instance. The old case had no test. | `TestTimeoutOfAHandlerThatReturnsCostsNoOtherRequestsWork` has the old workload and times. |
| `test/faults`, `test/ops` and `test/netns` ran clones, but few of their tests asserted it. | A trial fails if a snapshot that never expires gives a replica. `wasmtest` refuses a guest without `clone:`, and `startEcho` checks its instance. |

## As strict, or stricter

| Test | Why |
|---|---|
| `TestFrozenNodeHoldsNoLocksBehindAPooler` | It looked at a setting. Now the server must really end the transaction. |
| J960, J965, J978, J861, J264 | Expected failures that now assert the right value. J965 also has a test on a running cluster. |
| `TestChoose` | One voter may now become three, so that refusal goes. Four cases and the opposite refusal replace it. |
| The PROXY case with no header | It is now refused, in a test of its own. The forged fields moved to `PROXY UNKNOWN`. |
| `TestAHostCannotForgeAClient` | The quoted Host now gets 400, which another test asserts. Quoting is still tried, through `X-Forwarded-Host`. |
| `TestBadGuestCostsOneRequestAndOneInstance` | It sets a short `grace`, which a handler now gets after its timeout. The assertions are the same. |
| `TestOneRequestCannotPassTheNodesMemoryLimit` | Garbage is collected now, so the memory is kept. 1.5 GB in place of 1.9 is nearer the same 512 MB limit, and the cause is still asserted. |
| `TestFuzzedSharedMemoryMatchesItsModel` | The allowance fell from 40% to 25%. |
| J200 | It asserts the exact error. PHP runs in three ways, and a hidden request must not run. |
| J7, J160, J743 | An expected failure could not fail. Each now asserts what holds under the stated assumption. |
| `TestRandomReleaseSchedules` | The time counts from hearing of a release, and no node may go back to an older one. J161's scenario is unchanged. |
| `test/conformance`, `test/servers`, `test/images` | They run clones as before, and replicas too. |

## Gone with their feature

- **Rebirth and the guessing.** `TestProgramsOfTheKnownIssuesAsReplicasAndClones`, `TestProgramsThatMisledTheOldChecks` and the recipes' tests
  succeed them. They judge by what the host received or the instance answered.
- **J101, J975, J977.** Their set-ups are refused now, and the refusals are tested. Nothing tests a lone voter on an old disk whose only
  witness missed a release. That is an assumption of the promise, for clusters that already have a lone voter or accept one.
- **Peers of 0.1, and the import `sql`.** Such nodes are kept out, and such modules refused.

## Weaker, because the product promises less

- `TestDeploySaysWhatEveryCloneWouldDo` lost the calls that come 3 s or 8 s after their timer, and the id that two clones send from a buffer.
  A server's trial watches for 1 s after rest. Such a call is in every clone, and no deploy says so.
- A clone whose overdue reload fails, hangs or pauses first now serves, with data up to `max_age` old.
- A batch that needs a second round or a retry is lost at a stop unless `OnFlush` sends it.
- A timer beyond the grace is logged, and no longer counts as work that was cut off.
- A Go instance gives a large request's memory back once it is idle, and not before it answers.
- A server other than PHP's own that states no length gets 502 for a body that looks like HTTP.

## Renewal, read for lost data and wrong answers

The age is checked again as each instance is started, so a source that the pool keeps past its time gives replicas. The catalog's rules had no
test of their own; `catalog/renewal_test.go` now shows that a renewal undoes and overtakes no command, needs two copies, and that neither it nor
a rotation brings back a deleted function. None of those found a fault, nor did reading the two runtimes' replicas.

One fault cost capacity. A node whose packages or kernel had been upgraded could no longer run a snapshot, and still renewed it first. The new one
could then fit that node alone, with no command given. Such a node now goes last (`TestNodeThatCannotRunASnapshotIsTheLastToRenewIt`). This is not
the whole kind: a node with a later CRIU still fits the old snapshot, and an unfit node still steps in if the others fail. Closing it takes
asking the other nodes about the new snapshot before it is published.

## A second reading, at 0222512

These were read against their old versions, and not run.

| Change | Verdict |
|---|---|
| `TestProductionNodeHasNoFaultHook`, in 2c904dd and ec80f71 | Stricter. It lists the imports of the whole program, not only of `cli`, and searches all the folders that it did and more. A missing folder fails it. |
| `test/layers`, in ec80f71 | The checks of I/O and of etcd cover the same packages. That the product links no lab and no test kit is new. |
| Its `TestImportsPointDown` | **Not as strict in every pair.** The check is the same, but the order is another. `catalog` and `connlimit` rose into `control`, so they may now import `serve`, and `catalog` the runtimes. `mesh`, `wallclock` and `metrics` sank, so `memory` and the runtimes may import them. None of those imports exists in `catalog` or `memory`. In return nothing below `control` may import the catalog, and `mesh` may not import the gateway. `testenv` keeps its place at the bottom. |
| `TestLargeObjectsGetTheRoomThatGarbageHolds` | Unchanged since c8d5bd1 added it, as are its limit and its guest's `garbage` command. |
| `TestRandomReleaseSchedules`, in 9031413 | Stricter. Its schedules, seeds and limit are the same. The time now starts when a node hears of the release, which is never later than before. No node may start an older revision, and some run must meet an interim one. |

`TestImportsPointDownWithinAndAcrossGroups` now bars those pairs of the layers again.

## The speed work, from ef658045 to 63483815

The 64 changed or deleted files were read against their old versions, and not run. Most only gained cases or followed a new signature.

| Change | Verdict |
|---|---|
| `TestHundredsOfOrphansAreRescuedByAnotherHolder`, in a6d53bf4 | **Not as strict.** It took the time at which a gateway knew of the death from that gateway's first lost request. So one that learnt only by the mesh's 2 s timeout would have passed. `TestNoCallIsSentOnceAPeersEndHasArrived` covers the mesh, but not the gateway or the transport. Since f3373881 the allowance is 250 ms at most. |
| `TestScalesInToMinAndToZeroAndBackUnderCurlAndWrk` | Weaker, because the product promises less. An idle node may now clone the old image until the deploy's wait ends, so the test waits too. Its assertions are the same. |
| The simulator's `lostPercent` and `unrecovered` | As strict. The report has begun to count stale answers as late, and they take out exactly those. Only the tests with a `versionWatch` bound an answer's age, as before. |
| `releaseSlowly`, and the memory limit in `TestNodeKilledWhileAReleaseOverwritesItsStandbyImageServesNoMix` | The set-ups changed, since with patches the old ones no longer make a slow copy or an overwrite. The copy's seconds and the assertions are the same. |
| The pager's ledger | Stricter, since a child must now also be sure of what was freed after its fork. Marks grew from 6 bits to 16, so their counts are sampled where all were tried. |
| `TestForecasts` | Three cases got new inputs, so that they keep their outcomes under the new rule. The old inputs have since been put back beside them. |
| `TestAnswerOutOfTurnIsNeverPassedOn` | It also accepts "not started", but only if a witness never saw the request. An answer still fails it. |
| `mailbox_test.go` and `socket_test.go` | Gone with the datagram socket and the hand-written write. |

The transport's own records were read too. Their key is exported from each handshake and serves one direction, the nonce is a counter,
a length is bounded before it is read, and an end inside a record is an error. One caller broke the order. A parent's refusal could
overtake records that were sealed but not yet written, so the child would see a damaged record in place of the refusal. No nonce repeated.
66d27f4c fixed it.

## The last features and the steadying of tests, from 21b54024 to f358cbbe

The changed and deleted tests were read against their old versions, and not run. Those not listed follow a new signature, or wait
for the same condition in a safer way.

| Change | Verdict |
|---|---|
| `TestReleaseSplitAndRollbackUnderLoadLoseNothing` | **Weaker in the canary's lower bound,** where it had asked for more than docs/releasing.md promises. It leaves out what the other revision answered on a node whose canary was not yet ready or had yielded. So a node that yields without need, or never takes its canary back, passes if the others give 900 answers. Turns made up later also count: one run gave 12.7% for a true 9.5%. `TestCanaryGetsItsShare` and `TestIdleCanaryYieldsItsRightToAQueueAndComesBack` cover those rules without real nodes. The load, the upper bound and the check for losses are the same. |
| `TestRottenDiskCacheServesNoWrongAnswerAndIsMadeAgain` | The same two conditions in the other order. The file now has 90 s of its own to be replaced. |
| `TestDrainResetsNoConnectionThatItLetBegin` | The same where the kernel allows a socket filter. **Where it does not, a reset is now a known bug and no failure.** |
| The depot's test fleet | **Weaker.** It repeats an order for a lazy link after any "frozen" refusal, so these tests would miss a healthy parent being taken for frozen now and then. Its bound on hangs went from 40 s to 2 minutes. |
| The WebAssembly tests' `stop` | It waits 10 s for a worker's report, so those tests no longer show that the product's 0.5 s is enough. |
| The runtimes' tests of timeouts and grace | The times are longer. The order of events and the assertions are the same. |
| `TestOutputIsLoggedWithinBounds`, `TestListLogsEventsAndCompletion` | They follow the new, larger bounds, and allow more on a slow run. `TestEveryLineIsKeptWholeOrCounted` checks the bounds on a fake clock. |
| `TestLightenRaisesNiceness`, and half of `TestLowerPriorityYieldsOnlyFullCores` | Gone with the CPU weights. |
| A fleet run's gateways | Stricter on the surviving sites, which now get a lost site's buyers. Losses in runs that kill a site cannot be compared with earlier ones, in which those buyers had nowhere to go. |
