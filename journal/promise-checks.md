# Runs of an outside checker of 70 promises

The checker shares no code with the project or its tests. It starts production nodes on one machine, each a process with a network namespace and a disk of its own.
It records what clients and commands send and get while nodes are killed, frozen, cut off and given bad disks, and judges that record against 70 promises, which were listed at 1cf09d3.
It counts instances in `/proc` and stored copies on the disks. Each run also spoils pieces of its own record, which the judge must notice.

Every run known when this was written is here, failed ones too. The machine had 32 cores and ran other tests throughout. Load is its one-minute average.

| Commit | Scenarios | Seed | Load | Verdict |
|---|---|---|---|---|
| near bb3e2af | `grey-external` | not noted | not noted | held |
| near c76b349 | `churn` | 4412 | not noted | held |
| near c76b349 | `faults` | 4412 | not noted | **broke P43,** the quota: 5 processes for 4, for 0.2 s |
| not noted; before 312b6d7 | `commands`, `runtimes` | 1 | not noted | held |
| the same | `faults` | 1 | not noted | **broke P43:** 6 processes for 4, for under 0.5 s |
| 312b6d7 | all 36, four at a time | 270101 | 26 to 292, median 174 | held: 371,890 requests, 252 faults, 834 commands; all finished, and the machine never stalled |

## The quota

In both records each extra process appeared within 10 ms after a real instance on the same node, and ended before that one was ready. The nodes' events show four instances.
That fits a warden's child before it has become CRIU: [J130](bug-j130-criu-counted-as-an-instance.md). 1cf09d3 had that child too, though the checker never caught it there;
on a crowded machine it presumably waits longer for its exec. The whole run at 312b6d7 came before the fix, so it held by chance.

## What it does not check

P52, a manifest's `priority`, is not built. P70, orders and charges, is left to `forktree soak`. A kill drops no unsynced write, so a loss of power is not tested.
Standby memory, automatic scale-outs and most counts of slots are the nodes' own word. "Held" means only that no breach was seen.
