# After a sale: the report and the request log

## The problem

In a trial as a ticket seller, the dashboard showed how many buyers were lost but not why, and only for 15 minutes. Removed nodes took their part along:
it showed 57 of 89 errors, with no note. The id on a buyer's 429 was in no log. Nothing told the wait for an instance from the handler's time.

## The report

`rehearse` reads every node four times a second, and puts each loss down to what was short just then. Nobody watches a real sale, so the nodes must have kept the readings.

| Option | Verdict |
|---|---|
| Each gateway names a cause as it refuses | It knows its own queue, and not the fleet's quota, a callee or how the function ran before. That would be a second diagnosis. |
| The planners keep the fleet's state | They change hands, hold only soft state, and are busiest at the peak. |
| etcd | 800 nodes would write to it in a sale. |
| Each node writes its own readings, and a report joins them | Chosen. `rehearsal.DiagnoseSpans` then serves both. |

Only the last was built. A node appends about 70 bytes for each second in which a function has requests or changes, and a pulse for itself.
A day of 800 nodes is then 69 million samples, which no report can gather. So it asks twice. First each node gives exact counts, and its seconds with losses.
Then all give their state for those seconds, their neighbours, and a few calm ones. Beyond 150,000 samples, neighbouring seconds are joined into spans with equal shares of
the losses, each judged by its worst second. The counts stay exact, and the report says when it has done that.

| `BenchmarkReport`, with losses in every second, on two cores | |
|---|---|
| One node, a day | 0.35 s |
| 800 nodes, ten minutes, with all their reading done in turn on those cores | 3.9 s |

On three real nodes a report took 0.5 s, most of it the wait for the current second to end. A frozen node makes that 6 s. It was not run on a large fleet.

**A second is coarser than a rehearsal's 250 ms.** Starts that reach the quota within one second count as `quota`, and a copy that takes under a second may count as `starts`.
Four samples a second would take four times the disk, and wake idle nodes as often.

**What it lacks.** Every node notes who joins and leaves, so a node that has gone is named though it cannot speak. A node's pulses show when it was killed or stalled,
and where its record begins. A temporary node does not hand its record over as it leaves. That is the largest gap on Kubernetes, and the report names it.

**Rehearsals** are counted apart, and `--rehearsals` adds them. The dashboard always does.

### Wrong guesses

- **That only a 5xx is the function's error.** The tests of `rehearse` now ask `report` too. It agreed on quota, room and cores. For a callee, it said that none of 600 was lost
  where the rehearsal lost 94%: the caller passed its callee's 429 on. A function's 429 now counts. Its other 4xx do not, since "sold out" is a right answer.
- **That a request's cause needs only its own second.** With a slow database, the report said `host`, and the look-up of one of its refusals said to raise the quota.
  A host is known by the calm before. Any query now looks an hour back for that.
- **That a second has one cause.** A crash beside one late answer was put down to the quota. Failures are now judged apart from refusals.
- **That every function may write a sample each hour.** With thousands deployed, those files alone would fill a segment, which begins another. A function with no instance and no requests now writes nothing.
- **That age may remove records.** One wrong reading of the clock would have removed all. The newest 168 segments stay whatever their age.

Under plain HTTP load it also named `starts` for replicas that take 3 s, and `host` for 489 of the 570 losses behind a slow database. The other 81, of the first second, went to `quota`.

## The request log

| Option | Verdict |
|---|---|
| A line of JSON for every request | 200 bytes for each of 900,000 a second, to find a few. |
| Sampling | The buyer who calls has the id that was left out. |
| One ring in memory | A flood of refusals pushes out the crash, and a restart all. |
| Only what went wrong, in six classes with 16 MiB each | Chosen. |

An id is a random number for the node's run, and a counter. So an entry is six varints, about 7 bytes for a refusal, and the run names the file.
A look-up asks every node, and ends at the first that knows the run. Ids therefore need not name their node, and keep their form.
Paths are left out, since they hold tokens for resetting passwords. Each class buffers 1 MiB between two writes, which is 150,000 refusals a second on a node.
What is beyond is counted in `request_log_dropped_total`.

A refusal costs 121 ns and no allocation, with its write to disk (`BenchmarkRefusal` in `requestlog`). The floor is a lock and a reading of the clock, about 50 ns by estimate.
A good answer costs five atomic additions. A look-up in a full class takes 11 ms.

### The cost to a sale

6383c057 against 864187c4, in turn, on ten cores of a shared machine. The sale is `onsale-16` cut to five nodes, 5,600 requests a second and a heap of 100 MB, with seeds 8301 to 8303.

| | Before | With the log and the record |
|---|---|---|
| The sale: lost | 0, 0, 0 | 0, 0, 0 |
| Nodes' CPU for a request, µs | 285, 276, 277 | 280, 278, 303 |
| p99, ms | 10.0, 9.8, 11.5 | 9.3, 9.6, 13.7 |
| An empty function at 1,100 a second, µs | 217, 202, 244 | 222, 166, 194 |
| The same, saturated | 77, 79, 69 | 91, 69, 78 |
| A flood from new buyers, 1,900 refusals a second, µs | 98, 91, 96 | 115, 105, 111 |
| The same on two cores, in the other order | 80, 95 | 93, 92 |
| A flood from 5,000 buyers on two cores, 15,000 a second | 52, 55 | 52, 59 |

In the third sale, other work took 77 µs a request on those cores, and the unchanged instances were 18% dearer too.
The flood from new buyers was dearer in four pairs of five, and we cannot say why. In a profile of both floods, the log and the record were 0.2% of the samples, and the gateway's `Handle` 14%.

With 200 idle functions on three nodes, a node at rest took 2.2 to 2.6% of a core, and 2.0 to 2.4% before. That is one run each, and the later program has other changes too.

## The handler's time across a hop

The node that runs a request knows the handler's time, and the one where it entered needs it. A new bit in the reply's tag would be an unknown problem to an old gateway, and one in
the call would make an old node refuse it. So the time rides as a first header field, `Forktree-Ran`, which old gateways already drop. Behind an old node it is unknown, and is left out
of both histograms. A wait inside a server, as for its own pool, counts as the handler's.
