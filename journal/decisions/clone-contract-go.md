# Go functions: replicas, and one contract for clones

**The problem.** Fourteen known issues about Go functions had one cause. Every function was cloned and reborn, and the SDK guessed from the
outside which timer was a job, which call a reload, which seed a constant and which goroutine held work. Each fix added a guess, and the pages
of [J381](../bugs/bug-j381-loop-that-counts-its-ticks.md) and [J660](../bugs/bug-j660-daily-job-that-exits.md) each end with two programs that look the same
and need opposite treatment. [replicas-by-default](replicas-by-default.md) has the decision for both runtimes. This page has Go's part.
It removed 5,156 lines of the runtime, the ABI and the SDK and added 1,664, not counting tests or the patches to Go.

## What each program gives

`TestProgramsOfTheKnownIssuesAsReplicasAndClones` deploys each program, ages its snapshot by 25 hours, changes the price from 100 to 200, makes a
job due, starts an instance, and counts what the host receives until that has stopped. "Told to add" is the one refusal for `clone: true` alone.

| Issue | Program | Replica, as a server | Told to add | Clone | Clone with the recipe |
|---|---|---|---|---|---|
| J60 | a buffer beside 100 MB of live data; an unguarded total beside 300 MB of garbage | kept | | kept | |
| J60 | a handler that never returns | **the instance ends**; `OnFlush` runs | | the same | |
| J61 | a cache that answers while it reloads, in six ways; and from a database, in `TestCallsToHostsAndDatabases` | 200 | `warmup_hosts` | 100, until `max_age` | 200: reload in `AfterClone` |
| J350 | a request that overtakes the first reload | 200 | `warmup_hosts` | answered, with 100 | 200: the same |
| J62 | a daily job after a search; one that tries again beside other work | not run | both | run once | not run: start the loop in `AfterClone` |
| J660 | a daily job that exits on an error | starts, not run | both | starts, run once | not run: the same |
| J710 | a daily reload that reports before it stores | 200 | both | 200 | |
| J112 | a large constant seed after a call | the seed's numbers | `warmup_hosts` | other numbers | the seed's: seed in `AfterClone` |
| J381 | a call that is one tick away at the stop | not made | | not made | |
| J191 | a sleep for the seconds that a host gave | lasts | `background_hosts` | lasts | |
| J382 | calls in opening hours; a report after 200 heartbeats | deploys | `background_hosts` | deploys, no early call | |
| J601 | robfig/cron and gocron, in `TestCronLibraryReloadsInReplicasAndClones` | reloads | `background_hosts`, and `warmup_hosts` for its first load | reloads | |
| J111, J320, J603 | a request's endless loop, a total behind a channel, a timer that forgets an entry | nothing cut off | | nothing cut off | |

So eight issues close in both ways, five close for replicas and are the contract's under `clone:`, and J60 keeps its runaway handler.
[test/conformance](../../test/conformance) now compares a normal server with replicas and with clones, and both agree with it.

## Decisions

**How an instance stops.** The options, weighed and not timed:

1. Run `OnFlush` and leave, as a server does on SIGTERM. That drops the receipt that a request set a timer for, which the documents promised.
2. Use the whole grace whenever a timer is due in it. It needs no rule, but a one-second ticker would hold its share of the quota for ten seconds at every release.
3. Go on while a loop's rounds make calls. A reload makes one in every round, so this is option 2 again, or else needs a guess at which calls are news.
4. Wait for every timer that is due in the grace, but only once for a wait that the program already had before any request. This was taken. It reads no name and no byte.

A loop that sends one item on each tick, or passes its batch to a second loop, now loses what it has left unless `OnFlush` sends it, as on a server.
An endless loop that a request started holds a stop for the whole grace, which the skipping clock used to hide.
The first version listed the pending timers as the stop began. A batcher that was in the middle of a call then had no timer, and lost what came meanwhile.
They are now listed whenever the program is at rest (`TestLoopThatIsInTheMiddleOfARoundGetsAnother`).

**Whether a replica waits for its start-up's goroutines.** A snapshot always did, so programs load in a goroutine and rely on it. A long poll never ends, and must run as a replica too.
A short bound would break the first kind, and a long one would slow every start of the second. So the deploy's replica finds out, the snapshot records the step that never came to rest,
and later replicas wait only before that step.

**A replica answers the sample before its hooks,** as a parent does, since a hook may rely on what the first request sets up. That costs one more request at each start.

**Where the module lies.** In the code's file it would hold up every lazy clone, which starts when that file is whole. So it follows linear memory, where no clone touches it.
It begins on a huge page, because the pager maps runs of chunks within one, and a run that passed the end of the clone's mapping would fail whole. That was found by reading.
A refresh leaves it out, since a replica would lack the refresh's input.

**One refusal, and trial clones that reach nobody.** At first any finding cut the trial clones off. A program whose sample stores an id then failed its sample, and was told of `repeating_ids`
only at the next deploy. Now they are cut off only if a clone also calls with no request open, since only then can it act on a job that its parent took.
The trial of timers first moved the clocks by whole days, and so always saw the same hour: a loop with opening hours showed no call. It now moves them by 32 hours.

**A failed call no longer fails a clone's start.** That check told failures by status and SQLSTATE, and repeats by their headers. A hook that must have fresh data exits if it cannot.

## Revisions from before

Their SDK collects garbage only if it sees work, and relied on rebirth otherwise. Keeping rebirth for them would have kept a second way to end and its states in the node and the worker.
Letting them grow to their limit would fill a node with garbage. So one is replaced in good order after four dirty budgets, and `worker/legacy.go`, 60 lines, keeps their imports.

A data folder was made by c10dbb62, with the hello project, a 200 MB checkout and a program with constant seeds and a ticker, and was opened by this code.
The checkout answered 160,000 requests, all with 200 and distinct ids, through two replacements. The seeds gave the same numbers as before, and a refresh and a rollback worked.
The hello project, with its copy of the old SDK, built unchanged, because the build overlays that copy with the program's own.

## Cost

A new clone now gets one more order, to come to rest. `BenchmarkFirstAnswer` with a waiting process and the 600 MB checkout, run alternately three times at a load of about 50 on 32 cores,
gave medians of 6.1, 6.4 and 6.1 ms before, and 7.8, 6.0 and 6.3 ms after. That includes the new collector, and not the wait for the sample's work that a node adds.
That wait is a round trip to the worker, unless the sample starts a call in the background: then each clone is ready only when that has ended, and has what it reloaded.

## The module in a cloned snapshot

Replicas past `max_age` and renewals need the module, so the snapshot has it. Stored as it was, it took the memory of a 24 MB checkout from 33.6 to 47.7 MB on every node that held it.
The soak's standby memory then held no image at all: 0 were overwritten where c10dbb62 overwrote 19, and `TestShortSoakWithStandby` failed. Compressed, 17 are.
