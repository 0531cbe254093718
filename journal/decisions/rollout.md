# A release under load

**Problem.** `chaos-16` publishes a new snapshot at 12,000 requests/s. On real processes it sometimes lost 6 to 13% of the whole
run, and up to 87% of a second. The simulator lost 0.04%.

**The cause** was copying into memory that had never been touched. In the record of a bad run:

- Next to nothing is lost while the function warms up and is compressed (9 to 14.5 s).
- Loss begins in the second in which the first copies begin, and ends in the second in which they end.
- Those copies take 3 to 7 s. The last ones, which start just after old images were freed, take 0.4 s and lose nothing.
- All 72 instances exist meanwhile, so neither rights nor early retirement are to blame.

A node that has an image keeps no [reserve](touched-memory.md), so a release gets fresh pages. On this virtual machine each first
touch stops a core until the host answers. Six nodes with eight streams each can stop all 32. The planner's waves did not
help: they limit nodes, not streams. We inferred the host's part from these timings, and did not trace it.

**What changed.** While an older image serves, a node fills the new one a chunk at a time, and rests as long as it worked. If
the older one stops serving, the throttle goes at once. A canary's image is always throttled.

A reserve on every node, for releases, would cost 1,086 MB for good. It was not built.

**Measured** with real processes on 32-core virtual machines, old and new in turn. Every run was valid and kept every promise.

| Seed | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| *A shared machine, whose host takes free memory back* | | | | |
| lost, before | 9.9% | 13.3% | 0.20% | 9.5% |
| lost, after | 0.056% | 0.069% | 0.063% | 0.62% |
| first copy, before | 2.8 s | 7.3 s | 0.5 s | 4.4 s |
| *A quiet machine that keeps its memory* | | | | |
| lost, before | 3.5% | 0.077% | 0.085% | 0.057% |
| lost, after | 0.054% | 0.069% | 0.079% | 0.050% |
| p99, before | 533 ms | 36 ms | 27 ms | 47 ms |
| p99, after | 22 ms | 19 ms | 21 ms | 18 ms |

The quiet machine's very first run was the old code's, so only that one met untouched memory. The shared machine is the
real comparison. Its 0.62% came at 9 to 11 s, before the release, and at 22 s, just after a site came back. Neither is explained.

**What it costs.** On the shared machine the first 16 copies were done 4 to 12 s after the publish, and now 14 to 20 s after.
A node with no image, which takes the new one from a throttled node, waits as long as that one does. So a spike that comes
during a release is met more slowly. The simulator lost nothing either way on `onsale-16` with a release ending from 2.4 s before the
ramp to 1.6 s into it; real processes were not tried. The warm-up and the stored copies are not throttled.

## Scaling out while a site is cut off

The scenario also asks for 100 instances, with a quota of 72, while a site is away for three more seconds. The request gave up 2 s
after it had all that it could reach. Waiting to the deadline would make every request take 28 s while any node is dead. So the
lead now notes when rights went out of reach, and a request waits until 10 s after that. A new lead starts the 10 s anew.
With nothing missing, a request above the quota ends as soon as the quota is full, as before.

| Ended with | Before | After |
|---|---|---|
| simulated, five seeds | 51 to 55, after 2.5 to 2.9 s | 72, after 3.3 to 3.5 s |
| real, the eight runs above | 49, 55, 56, 65, and four times 72 | 72 in all, after 3.1 to 9.7 s |

**A ninth run ended short.** Seed 5 on the shared machine lost 0.089% (6.4% before), but its request failed after 25 s with 49. It stood
at 68 instances while two nodes with no image waited 9.6 s for one behind a throttled node. The scenario's 10 s hold ran out first, and
the request stayed open to its deadline all the same. Hurrying those parents would probably bring the loss back, so it is
[mended otherwise](holds.md).

## The other scenarios

Lost on the quiet machine, seeds 1 to 3, at a4894af and with everything since, up to this throttle. None became worse beyond
the seeds' spread. Here too the old code had the first, coldest run.

| | Before | After |
|---|---|---|
| `onsale-16` | 0, 0, 0 | 0, 0, 0 |
| `slots-24` | 0.34%, 0.005%, 0 | 0.06%, 0, 0 |
| `orphans-16` | 10.5%, 9.6%, 11.5% | 11.1%, 8.9%, 9.5% |
