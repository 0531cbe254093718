# Fault tests, and the bugs they found

The promises are in [docs/promises.md](../../docs/promises.md). Every test here runs real processes under load, and is
judged by the [checker](../decisions/checker.md). Figures are from one 32-core VM, shared with other work and often overloaded by it.

## Three kinds of test

- **The soak** is a generated scenario for `bench`. Each 15 s round has a spike, a publish, a scale request and six or
  seven overlapping faults, then a calm. A disk is spoilt every other round, since the promises assume one at a time.
- **`test/faults`** needs states that a clock cannot hit on a slow machine, such as 208 clones that are ready but lack
  most of their pages. So `internal/lab/trial` waits for states, where a scenario strikes at times.
- **`test/netns`** turns the link model off, and lets the kernel drop and count. Each test runs again in namespaces of
  its own, so even a killed one leaves no link or mount behind.

Clocks were the hard part. Go reads them through the vDSO, so `LD_PRELOAD` does nothing, and a time namespace cannot
move the wall clock. A skew in our own code would miss etcd's and TLS's readings, and any place that we forgot. The test
instead builds the program with an overlay on `time.Now`, at the price of compiling everything a second time.

## Bugs

| Seen | Cause | Fix |
|---|---|---|
| An automatic scale-out never ended (a `bench` run) | A stand-in planner dropped it when the first came back | It ends it with a reason |
| 404 for a function whose deploy had returned | That node had not heard from etcd yet | A first deploy waits for the nodes that it can reach |
| Six requests lost in a site that had been cut off for 2 s | Nothing probed an idle connection, so they were spilled into the partition | Routes are pinged after 1 s of silence, and not used after 2 s |
| With etcd down, a request for 12 stuck at 10 | The lead counted rights that a node had set aside to give away | A hold that is stuck is divided by what sites can run |
| A deploy said to bring nodes back, when all were up | Full disks had stopped etcd | The message names the disks too |
| A scale request was recorded as failed while its client was told ready | A node held another's deadline against its own wall clock, a year ahead | An implausible deadline is counted from when the record appeared, on the monotonic clock |
| With etcd down, a request for 12 stuck at 7, with 16 usable rights | The site's planner spread it over nodes that had no rights, and counted the site's rights as enough | After 1.2 s it goes to the nodes that have them |
| A cut-off site refused 23 requests at once, with 5 s to spare (two cores) | Probably the one node with instances had stalled, and the others had nowhere to send them | A node with no instance and no answering peer lets requests wait |
| One execution more than there were requests (two cores) | The node counted one that never reached its killed instance | It counts only those that may have started |
| Up to 2.9 images entered a site (two cores) | Children took a stalled parent for frozen, and stayed with another site | They allow it more while their own ticks are late, and go back when it answers ([orphans.md](../decisions/orphans.md)) |
| A call with a timeout of 1 s had not ended after 30 s (found by reading) | Its timer started after its write, and the watchdog lets a peer be that is still heard | The timeout covers the write, and hangs up if that has not ended |
| A first request could wait for a rebirth beyond its timeout (by reading; no test) | The sample may use up a clone's first life | It is ready only after that rebirth |
| A request for 10 was told ready in 4 ms, with some of them on a node frozen just before (`TestFrozenNodeWakesWithOldRightsAtAFullQuota`, once) | That node's last report was still believed | Only instances that a node reports after hearing of the request count |
| A lowered quota stopped a function | Unreachable nodes held the whole of it | See [quota.md](../decisions/quota.md#lowering-the-quota-while-nodes-are-away) |
| The overload test once had 88% of capacity and 150 MB more memory | The machine stalled just before memory was read. What had piled up came at once, and each large body was allocated twice | It is read once, into a buffer that is used again. A stop of 1.7 s at that moment added 209 to 340 MB before, and nothing now (four runs each). Earlier tries had added 31 MB at most, probably by missing that moment |
| One request of 181 was refused with 5 s to spare (`TestScaleUsesRightsWhereTheyLieWhileEtcdIsDown`, two cores, once) | Probably this: a node whose first fork was 100 ms overdue claimed that it would never serve | It quotes the time that the fork has taken. `TestBuyersWaitForASlowFirstInstance` failed in two runs of four without that |
| Lazy clones never started after their holder had stalled | Orphans' lazy links formed a ring, which passed faults round for good | A parent hangs up on a fault that it has held for 1 s |

The bugs that etcd's own fault tests found are in [etcd-recovery.md](../decisions/etcd-recovery.md).

**Not fixed.**

- Rights that are changing hands when etcd stops are unusable until it returns: up to 5 of 16 were seen. Giving in
  smaller steps would bound that, but would slow every spike; it was not tried. We first blamed this for every stuck
  request, which hid the planner's bug above.
- At rest, rights gather on the nodes that hold the image. A site can be left with none, and then runs nothing while
  etcd is down.
- `TestImageEntersASiteOnce` allows 1.25 images, and a first stall of over 200 ms cannot be told from a freeze in time. On
  starved cores it gave up to 2.9 at first, and up to 1.02 in its last 27 runs on two ([stalls.md](../decisions/stalls.md)). Excusing a
  stripe for each move made the test pass at 2.9, and so was taken back.
  Later it failed again on crowded cores, for [other causes](../bugs/bug-j280-image-enters-a-starved-site-twice.md).
- With `scale --mode lazy` forced and holders slowed to 70 Mbit/s, ready clones hold requests for 8-10 s, and some end in
  504. Commit 4b6e92e kept requests from such clones, but the tests of the 208 orphans then passed only with a longer
  deadline. The tests were put back, and the change taken out. Without `--mode`, no clone starts on so slow a link.
  The function's `timeout` bounds the wait: with one of 4 s and a deadline of 2 s, the longest on 2 Mbit/s took 5.7 s.
- The setup of the 208 clones is bound by its 30 Mbit/s link, and takes 8 to 15 of its 25 s ([below](#the-setup-that-timed-out)).
  Demanding more of a new parent left its median at 12.5 s against 13.1 s (twelve runs each), so that was not kept.

**Tests that were wrong.** The full-disk test demanded 12 instances whatever was changing hands; it now demands every
usable right. The etcd test demanded instances in a site with no rights. The rescue test forbade losing requests that
the killed parent was running itself. A review found the last two weaker after their repair, so the etcd test also
demands its six instances of the fleet as a whole, and the rescue test an answer for every request that a child ran.
The lowered-quota test froze a node and demanded that the deploy finish meanwhile. Once that node held 5 rights against a
new quota of 4, which nobody may take from it, and the deploy rightly said so. The test now gives it two beforehand.

## The setup that timed out

The 208-clone test once had too few first clones in time, and its logs showed a stall. Two cores and busy loops did not
bring that back, but pausing nodes did. The table gives seconds until four clones were ready; the limit is 25.

| | No pause | Each child for 0.5 s | The holder for 1.5 s | The holder for 3 s |
|---|---|---|---|---|
| a4894af | | 19.2, 19.3 | | both failed |
| With [stalls.md](../decisions/stalls.md) | median 11.3 of six | | | |
| A source's first child falls back on a joiner | median 9.5 of six | 8.6, 9.1 | | 24.8, and one failed |
| A holder that is back is left to its relay | | | one of three failed | five of eleven failed |
| Rings of lazy links are broken | | | 11.6 to 12.3 (four) | 11.3 to 15.2 (four) |

We first blamed the children's all turning to the holder, which was half of it. With that mended, a failing run had three
times the chunks it needed, and lacked one of the code. The simulator has no such rings, and does not mirror the hang-up.

One run of the quota and rights tests failed at a load average of 120, and its message was lost. The overload test was
suspected, but passed 13 runs of 13, at 98% of capacity or more, most of them beside busy loops. The one failure in four
further rounds of those tests was the refused request above, on a fleet of the same shape. That it was the same is a guess.

## A review of changed tests

Every change to an existing test or checker from a4894af to 76e57cd, judged by someone who had made none of them.

| Change | As strict? |
|---|---|
| `source/testdata/home`: a freeze after a false alarm was left at 1,161 ms, not 401 | **No.** One stall lengthened the limit twice. The system is fixed and the old file is back. `stalls-100` is as before: 63 changes of parent, 1.01 images into a site, 34.1% lost (six seeds) |
| `source/testdata/crash`, `freeze` | Yes. They gain a call back to the old parent, and no time has moved |
| `plan/testdata/quota-short`: 8 and 2 instances, not 6 and 4 | Yes: as exact, with the same total and failure. Rights now go first to the node that can serve, so 8 run during the copy and not 6. Its death would strand more |
| The checker lists `/proc` twice a second | Yes. Each 15 ms scan asks after every id given out in the last half second or more, and lists all if in doubt; a new test holds it to that. It trusts `/proc/loadavg`: where that is faked with a stale id, or a fork hangs for half a second, a process is seen up to 0.5 s late |
| The checker's dates of copies | Yes. Disks are scanned more often, and with a steady clock no date is earlier than before |
| The simulator times out a request in a starved lazy clone | Yes. The model changed and not the check, and `TestRequestsInStarvedLazyClonesEndWithinTheBound` shows it of real nodes |
| The simulator's voters and victims | Yes. They differ only with `fleet_run` |
| `history_test.go`, `chaos_test.go` | Yes. They only keep more of a failure |
| `feed_test.go`, `scenario_test.go`, `fleet_test.go` and the other Go tests | Yes. Every old case stands, beside new ones |

The fix for slow first forks changed one assertion itself. `TestRoomIsNoCapacityWhileAForkIsOverdue` demanded an endless
wait, which was the bug. It now demands the exact wait, and an endless one if no fork has begun.

Reading the changes to the voter's log, lowered quotas, recalled rights, the mesh's timeout and lazy clones that are given
up found no broken promise. Giving up only stops forks and retires idle clones; pages are verified and awaited as before,
and the fetch goes on. But a hold could dip below its total until that image was whole, which is [mended](../decisions/holds.md).

## Results

The full soak, `forktree soak --seed 1 --for 30m` at commit 164a8f9 on a busy 32-core machine: 5,444,087 requests, 688
faults and 120 scale requests, with no violation. 113 of its 120 rounds ended with 99% good answers.

The other seven point to other work on the machine, and not to a failure to recover. Three had been at 100% for seconds
after their last fault, and fell only then. In six, a local fork, which needs nothing but a processor, took a median of
19 to 137 ms towards the end, against 8 ms in the whole run. The seventh forked nothing, but its nodes kept losing touch
within their sites with no fault in force. We replayed their faults and traffic three times, once
held to three cores, and all 21 rounds ended at 99% or better.

| Soak | Requests | Faults | Rounds that ended 99% good | Violations |
|---|---|---|---|---|
| seed 1, 3 min | 545,162 | 66 | 12 of 12 | 0 |
| seed 2, 8 min | 1,476,829 | 177 | 32 of 32 | 0 |
| seed 4, 8 min | 1,454,350 | 185 | 30 of 32 | 0 |

The soak has found no bug so far. Those runs came before the later fixes. At ce34ebd, seed 11 for 30 minutes had 5,488,678 requests, 705 faults
and no violation, and all 120 rounds ended with 99% good answers.

- 208 lazy clones with under a quarter of their chunks: with another holder none died, and all 239 requests were
  answered rightly. With none all were killed, and all 105 requests got `instance_failed`.
- etcd stopped for 60 s (`go test ./test/faults -run Etcd -etcd-outage 60s`): none of the spike's 24,963 requests was lost.
  The deadline there is 5 s, so this says nothing of latency.
- Three times the load: good answers at 98% to 100% of capacity in four runs. A fifth failed, as told above.
  The quota is 8 and a request takes 200 ms, so
  this tests admission, not a node that is out of processor time.
- By the kernel's count, 1.003 and 1.004 images entered a site for its four nodes, when the machine was not starved.

## The check before 0.1

An outside recorder and checker ran both runtimes on f7605e6: 966,322 requests, 96 kills of nodes with kept, empty, old and corrupt
disks, 50 freezes, 65 partitions and 76 drains. It catches six planted faults. It found one violation: an error came 3.6 ms after the
bound on a request's time, because the forward's timer was set at the bound itself. Our own test allows 3 s of slack, and could not
see that. The timer now fires 250 ms sooner.

With nodes built for the race detector, the end-to-end, operating and 29 fault tests showed no race. At a load average of 85, one
rolling restart with a quota of one refused 76 of 885 requests, while the node that was to take over stalled for 3 s. Under the
detector and a like load, the overload test once served 76% of capacity where it needs 90%. Neither is fixed.

The check was repeated on d3856bf, with that fix: 639,130 requests and 222 faults in both runtimes, and no violation. The timer
did not fire for any request that it judged, so it shows that nothing broke, and not that the fix works. A test now fires it.

The check was then written afresh, with standing queues, large bodies, held totals and voters that are sent a whole database. Four
planted faults were all caught. On a8c164c it found one violation in 2,071,985 requests: nothing sold for 3.8 s when a voter froze while
the quota fell from 20 to 2. We first shortened the wait for a frozen voter from 4 s to 1 s. The cause was in the planners, and is
[mended](../decisions/quota.md#the-last-right-was-destroyed). One node took its whole 30 s to stop, which is [mended too](../decisions/draining.md#a-stop-that-took-30-seconds).
On 5c8ecd2 there was no violation in 1,041,792 requests, nor on ea81363 in 1,160,876.

On 9d64c5d, beside a whole test run, there was one in 1,112,433. With the process runtime, two of a site's three nodes began to drain just as
the load began, and the third refused one request as overload, after 274 ms. A drain should lose none. It had waited for that node's
first instance: see [refusals.md](../decisions/refusals.md#a-slow-first-fork).

The promises were then listed afresh, and the check gained spikes, small quotas, rude servers, idempotence and scaling without etcd. Each run has 1.3 to 1.4 million requests.

| Commit | Found |
|---|---|
| a58ccf8 | half an answer passed on as 200 ([process-runtime.md](../decisions/process-runtime.md)); a scale-out stalled by old service times ([scaling-signal.md](../decisions/scaling-signal.md)). Both are fixed |
| 18c427b | deleting a function dropped its open scale-outs without an event, which is fixed. One count of instances was the checker's own mistake |
| ce34ebd | nothing. But reading the last fix showed that it let half an answer through again |
| 2377ac2 | one error came 15 ms after the bound, by the client's clock. The request's number shows that its node read it 270 ms late, and answered 3.75 s after that. The promise now says from when it counts |
| c3e44c8, the release | nothing, in 1,381,873 requests and 2,157 faults |
