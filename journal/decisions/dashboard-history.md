# The dashboard's history

**Problem.** Opened seconds after 200 refusals, the dashboard's chart was empty: the page alone kept the past.

| Option | Cost | Built |
|---|---|---|
| One node sweeps the fleet all the time | Traffic for every function while nobody looks, and one death loses everything | no |
| Each node has a fixed ring for each function | 17 MB for 1,000 idle functions | no |
| Each node keeps only the periods that had requests | Nothing for a function that was never called; at most 17,280 bytes of steps | yes |

A node reads the counters that its gateway already has, every 5 s of the agreed time, so a request pays nothing. One round of the
log for 1,000 functions takes 0.07 ms if they are idle and 3.3 ms if all are busy (`BenchmarkRecord`, one run on a crowded machine;
reading the counters is extra). Each site's relay adds its nodes' steps up. A page asks for all of them once a minute, and for the
last 75 s in between. That gathering has run on nine nodes at most.

Latencies come from the gateway's buckets, which double in width, so a percentile can be wrong by up to a factor of two.

**What a real browser showed.** A fixed axis of 15 minutes made a sale of 30 s a sliver, so the axis now starts at the first
request. At 1,024 pixels the two lists were cut off, so they stack below 1,360.
