# J60: a batcher with no timer lost its rest unseen (open in part)

**How it showed.** A goroutine sent orders in pairs. The third of three was lost as the life ended, and nothing was counted.

**Cause.** Parked on its channel, it looked like an idle worker.

**Fix.** Nothing can make it send, and a server loses the same on SIGTERM, so the loss is now counted and logged. The build edits Go's runtime to follow what a request sends on a
channel. The goroutine that receives it holds it until it does something by which it could leave: a call, a send, an unlock, a print, or starting or waking a goroutine. At a life's end
each holder is named, and so is what lies in a channel that requests send on, but neither made nor receive from.

**Tests.** `TestBatcherWithNoTimerIsEmptiedOrCounted`, `TestWhatARequestSentAndNoRoundGetsOutIsNamed`, and for harmless programs `TestChannelsAndLocksThatHoldNoWorkAreNotCounted`.

**Cost.** A function call in each channel operation and unlock. An empty request took the worker 70 to 83 µs, and 73 to 76 before (three runs each, on a busy machine).
A goroutine that only adds to a total of its own, or drops a value, [may be counted too](bug-j320-harmless-goroutines-counted.md); its instance is then replaced and not reborn, with no wait.

**Second reading.** Ran some 35 checkouts before and after: nothing that was stored is now lost, and a stress of channels, selects, timers, `sync`, labels and collections found no fault in the edited runtime, but totals and the like
counted as cut off ([J320](bug-j320-harmless-goroutines-counted.md)). An edit that found nothing in another Go's source was skipped silently, and now fails the build (`TestBuildFailsOnAGoWhoseSourceTheEditsDoNotFit`).
Sending a trial clone the sample until a batch is full was weighed and not built: a sample's calls are real, a good sample buffers nothing, and no number of samples is enough.

**Third reading.** Ran a first stage that never had a full batch, which [J320](bug-j320-harmless-goroutines-counted.md)'s fix no longer counts.

**Second fix: no rebirth.** Until its 500th entry, a program that sends each 500 does exactly what one does that keeps the last 500 for a page, so no count can be right for both. But a server
loses such a buffer only when it is stopped, and a clone lost it every few thousand requests. Now a life in which the program has a goroutine, a timer, a lock or a filled channel turns Go's collector on
and goes on (`sdk/collect_wasip1.go`). A stop still loses the rest. So does SIGTERM to the same source as a server, which the last visit of `TestFunctionDoesWhatTheServerDoes` runs.
The other tests are in `collect_test.go`; they replace the expected failures that ended a life with a stop.

Two things made a collection copy the shared heap. Go's newer collector keeps its marks among the objects, so a 64 MB heap wore its life out at once; the build now turns that off. And the snapshot's plugs
would be freed, so they are kept. Keeping whole free pages too failed `TestCollectorDoesNotStall`.
On a crowded machine the collector fell behind in 2 of 454 lives, so a life with a small heap now collects between two requests once it has grown too far. Then none of 578 did.

**Its cost.** The checkout with a ticker and no service time, 30,000 requests to one worker, one run each on a busy machine. The first figure is the same program with no ticker, which is reborn as before.

| Heap | All requests | 99.9th percentile | Most private memory |
|---|---|---|---|
| 20 MB | 3.8 s, 3.5 s | 1.2 ms, 3.2 ms | 45 MB, 21 MB |
| 200 MB | 3.4 s, 3.4 s | 0.7 ms, 4.5 ms | 38 MB, 28 MB |
| 600 MB | 2.7 s, 8.3 s | 2.6 ms, 20 ms | 44 MB, 34 MB |

By reading, a lazy clone that collects fetches every page with pointers, and a snapshot is larger by 8 bytes for each plug.

**What is left.** A life still ends when it passes `dirty_budget_mb` with live data (`TestBufferOutlastsARequestThatTakesTheWholeBudget`, an expected failure), or with one request's garbage before its collector is on.
A request that made 100 MB in a tight loop also outran the collector, in 2 of 550 runs on a crowded machine, so the test of one request's garbage pauses as it goes.
The log then says what to raise. That bound is what a node has set aside; past it the node may kill the instance, which loses more. A heap of over 16 budgets, or with over one in pointers, is not collected, since each quarter
budget of garbage would cost a reading of all of it. By reading, a buffer that only handlers touch, with atomics or under a lock of Go's own library, is not noticed, and a request past its `timeout` ends the life too.

**Second reading of that fix.** Ran it, and fixed four faults. After a time-out a life first ran a whole collection, so one with many pointers was killed with other requests' work (`TestTimeOutInALifeThatIsSlowToCollectCutsNoWorkOff`).
The warning went through package `log`, so a worn life whose log makes calls hung until it was killed (`TestWornLifeFinishesItsWorkThoughItsLogMakesCalls`).
A lock that the life itself had made was not noticed; one that two requests take now is (`TestLockThatALifeMadeOutlastsTheGarbage`). That costs the checkout 3% more garbage. All three were seen to fail. By reading, the build dropped experiments that `go env -w` had set
(`TestBuildKeepsTheExperimentsOfGosOwnSettings`). State with no lock, and a time-out, lost a buffer unseen: each has an expected failure now, and the time-out a log line. Surviving a time-out and returning freed pages were not tried, for lack of time.

A lazy clone that collected answered rightly and fetched 727 of 1,555 chunks, where it had needed 323; a module of the SDK before ran as it used to. With cleanups, weak pointers, `unique` and pools, 31,600 requests were right through 85 collections. With a growing cache or leaking goroutines private memory stayed within 46 MB, as before. But 500 MB in objects of 4 KB
wore a collecting life out after two or three collections. With 9 MB of pointers and 20 KB of garbage a request, requests took about three times as long as in a life that is reborn, and with a growing cache one took 1.3 s (one run each, on a very crowded machine).

**Third reading.** Of that fix: ran a checkout with a ticker, a buffer and 200 MB, as 20 instances on each of two nodes. In 200 s and 1,060,212 requests no life ended, and the loaded node's images and instances took 618 of its 1,100 MB.
With 30 MB of garbage in each hundredth request they took about 1,000 of 1,040 MB (sampled each 12 s), and lives wore out: 73 answered in 150 s. Neither run had an error, or a lost or doubled receipt.
Nor had two refreshes and a secret's rotation under load, also of a module from plain `go build`, and no life ended but by the releases.

Two of the fix's own tests had been given larger budgets. At the default they passed 92 and 145 times, so no need was seen; the one about holes still fails if the plugs are freed. The pauses do ease the other:
its tight loop lost the buffer in 1 of 25 runs, and came back as an expected failure (`TestLifeWithALoopOutlastsGarbageFromATightLoop`) until the fixes below.

**Third fix: a time-out.** The client gets its 504 as before. The node then asks the life whether it may keep work. If so, the request's context is cancelled, the instance takes nothing else, and it goes on once the handler
has returned. If that takes over `grace`, or the life is silent for a second, or it is stopped, it ends as it used to, so a runaway is still stopped (`outlast.go`). A frame that a deadline cut in two used to spoil the connection, which
did not matter while every time-out ended it. The tests are in `outlast_test.go`, with `TestInstanceIsReplacedAfterATimeOutOnlyIfItDoesNotRecover` and `TestFrameSurvivesADeadlineInItsMiddle`.
With a `timeout` of 20 ms, two callers in line and requests that took about that long, one life outlasted 296 time-outs, and none of 1,020 answers was another request's.
`TestTimeOutInALifeThatIsSlowToCollectCutsNoWorkOff` now has a handler that outlasts the grace too, so that it still meets an ending life.

*Cost.* A handler that ignores its context holds such an instance for up to `grace` longer, and a frozen or spinning one is replaced a second later. An instance whose handlers all wait until their contexts end is no longer healed by a restart, as a server is not.

**Fourth fix: freed pages.** The build has Go's runtime give free pages back to the host. A worn life that may keep work collects and does that between two requests, and goes on if an eighth of its budget is then free. The kernel's count still decides, so the budget holds.
`TestBufferOutlastsGarbageOfTwoBudgetsAtOnce` failed before, `TestBufferOutlastsGarbageThatCameWithNoRequestOpen` is for a loop's garbage, and the tight loop's test is no longer an expected failure. With a cache that grew without end, private memory stayed within 45 MB.
At first a lazy clone kept the pages within its snapshot, and lost its buffer at the third large request (`TestLazyCloneGivesBackGarbageThatLayInItsSnapshot`).

*Cost.* A whole collection each time, also for a life that then ends, and one more exchange before each rebirth. Linear memory cannot shrink, so half of `memory_limit_mb` still ends a life.

**Fifth fix: atomics.** The build has each write through `sync/atomic` tell its address, and one by the program to an address that outlasts a request counts as a lock does. Four of the five cases of `TestTotalWithNoLockOutlastsTheGarbage` failed before.
The fifth is a `sync.Map`, whose inner locks had been noticed all along. `atomic.StorePointer` and its kin are not watched, since the runtime calls them where it must not be interrupted; `atomic.Pointer` is.

*Cost.* A program that only counts its requests now collects, and is not reborn. With all three fixes the checkout took its worker 155 to 185 µs, and 138 to 152 before; an empty request 70 to 111, and 67 to 75 (three runs each, on a busy machine).

**What failed.** A loop that calls no function cannot be interrupted, so its life gets no flush hook. Built with `GOEXPERIMENT=preemptibleloops`, such a handler still left the node unanswered, and another request's receipt was not sent.
Letting a handler that never returns run on beside later requests was weighed and not built: nothing would stop it.

**A regression, mended.** A tester found that a request with millions of atomics of its own took 50 times as long and ten times the memory, since each address was noted. After 8,192 in one request the life now counts as keeping work, and notes no more
(`TestRequestsOwnAtomicsTakeLittleMemoryToFollow`). On real nodes three million then took 55 ms and 17 MB, against 2 s and 161 MB. That tester also found [J785](bug-j785-hang-up-before-the-first-reload.md).

**Second reading of the last three fixes.** A tester ran them on three nodes, and found those two. With up to 70 MB of garbage a request, in heaps of 200 and 500 MB, no life ended in 1,765 requests, and no kept or new byte was wrong. One clone was lazy, but its fetch ended in half a second.
Lives did end once a goroutine held 60 MB for a moment too. Amid 289 time-outs, some with paused workers, none of 8,856 answers was another request's or came late, and no count began again; one paused instance was replaced. Dispatch's races were only read.
With a collection put back after the time-out, `TestTimeOutInALifeThatIsSlowToCollectCutsNoWorkOff` fails with its new timings as with its old. Five of the new or changed tests passed three times under load. By reading, those that outlast a time-out fail if a worker gets no processor for a second.

**Second reading of that bound.** On real nodes a tester found requests with one to ten million atomics of their own about as fast and as large as before the regression (ten million: 190 ms and 72 MB, against 155 ms and 71 MB). Its test passed three times under load.

**Sixth fix: logs and channels.** Two kinds of program that are correct on a server were still reborn unseen. One gives `log` or `slog` a buffer, which only the log's own lock guards; the build now has both note a writer that is no file.
The other uses a channel as its lock, or keeps its state in one; any send by a request on a lasting channel now counts. `TestLogThatKeepsItsLinesOutlastsTheGarbage` and `TestTotalThatAChannelGuardsOutlastsTheGarbage` were seen to fail.
A log to standard output, also through `slog.SetDefault`, changes nothing. The node also logs an instance's first rebirth, its tenth, its hundredth and so on, with that number (`TestRebirthsAreLoggedAndCounted`), since a busy one has several each second.

*Cost.* A program that only limits its requests with a channel, or logs through a wrapper that keeps nothing, now collects and is not reborn. A tester measured that on real nodes, with 100,000 seats in a map and one client: 820 to 1,042 requests in 5 s where there had been 1,270 to 1,437, and a p99 of 17 to 21 ms where it had been 6 to 8.
After a call with no context hung past the timeout, a function with a quota of 1 answered 429 for 10 or 20 s, in 5 runs of 5, where it had served again at once. A program with a mutex had both costs before, and one with none of these is unchanged.
Why about half of the stalls lasted twice `grace` was not traced. The tester also read that the log's line blamed memory after a failed reload too; it now names both causes.
By reading, another lock of Go's own library, as in a `gob.Encoder`, is still not noticed.

**Given up.** *A handler that never returns or spins, and live data beyond the budget:* the attempt to interrupt a spinning one was run and failed, as said above. The rest is an argument. A life with a large buffer and one with a leak look the same, as do a slow handler and a runaway,
and a node that keeps its bounds must end the second of each pair. These restarts are logged. *State that nothing guards* (`TestTotalThatNothingGuardsOutlastsTheGarbage`, an expected failure): here a fix exists. Having every life collect was built and run, and it kept that total.
It was not kept, since no function would then be reborn for its garbage (`TestAnInstanceRestsOnlyToBeReborn` failed) and all would pay the cost in the table above, for programs that have a data race on a server. One lock cures them.

**Since replicas became the default.** Rebirth is gone: an instance always collects its garbage, keeps its memory, and grows to `memory_limit_mb`. Nothing follows values through channels any more, and a batch that nothing flushes ends with its instance, as on a server. What is left is a handler that has not returned `grace` after its `timeout`: its instance still ends (`TestBufferOutlastsARequestThatNeverReturns`, an expected failure), after `OnFlush`.
[clone-contract-go](../decisions/clone-contract-go.md) has the test that replaces those above.

**With one lane.** The first handler that hangs [no longer costs the instance](../decisions/hung-handler-alone.md).
