# Reprices before the ramp and at the peak

`forktree-lab bench scenarios/reprice-16.yaml --standby on`: 1% of the data changes 5 s before the ramp, and all of it at the peak. The target is
under 0.1% lost, a tenth of the image for the small change, and both in force in 10 s. **Each row is one run.** All kept every promise.
An answer from data that was replaced over 15 s before counts as lost.

## Six nodes on twelve cores

Two sites of three, a quota of 36, on cores that nothing else used, of a Xeon VM whose other cores were busy. Go had the 600 MB heap and 5,000
requests/s, and the servers 250 MB and 4,500. All are from before the throttle was shortened.

| | Lost | Small change: published / in force | its wire share | Whole change: published / in force |
|---|---|---|---|---|
| Go | 0 | 2.7 / 5.6 s | 2.2% | 3.5 / 7.3 s |
| Node.js, sealing on all cores | 0.27% | 2.0 / 4.4 s | 6.1% | 3.9 / 7.9 s |
| Node.js, sealing on idle cores | 0 | 2.2 / 4.8 s | 6.4% | 4.3 / 8.7 s |
| Java, concurrency 8 | 0 | 2.8 / 6.7 s | 6.0% | 3.4 / 7.6 s |

## Sixteen nodes on 32 cores

A fresh EPYC VM that ran nothing else. "Waited" is how long its processors waited for the host's. Successors were throttled for up to 20 s, and
sealing had as few as two workers.

| | Lost | Small change: published / in force | its wire share | Whole change: published / in force | Waited |
|---|---|---|---|---|---|
| Go | 23.9%, all stale | 5.2 / 22.1 s | 2.3% | 7.8 / 13.5 s | 136 s |
| Node.js | 20.6%; 4.9% were not stale | 2.5 / 17.7 s | 5.0% | 9.8 s / not by the end | 12 s |
| Java, concurrency 8 | 11.2%; 0.15% were not stale | 3.8 / 10.7 s | 5.9% | 5.5 s / not by the end | 37 s |

In the Java run only four nodes had an image in memory as the ramp began. We did not find out why.
Idle images were evicted in a smaller run too, so that snapshot may be larger than the standby limit.

At 69d20109, with the throttle shortened and more workers for sealing, on another fresh VM, in this order:

| | Lost | Small change: published / in force | its wire share | Whole change: published / in force | Waited |
|---|---|---|---|---|---|
| Go | 10.4%, all stale | 5.7 / 18.5 s | 2.2% | 6.2 / 11.4 s | 24 s |
| Go again | 0 | 1.9 / 3.8 s | 2.2% | 3.8 / 10.7 s | 113 s |
| Node.js | 33.5%; 2.4% were not stale | 2.5 / 22.2 s | 5.0% | 14.8 s / not by the end | 95 s |

**At full size the bytes meet the target. The loss meets it in one run of six, and the 10 s for the whole change in none.** Java at
concurrency 1 was not run. [What we know of the cause](../decisions/ready-through-a-release.md).
