# What to scale on

**Problem.** Capacity that trails the on-sale by half a second loses about 1% of it. Averaging over seconds, as most
autoscalers do, is too slow whatever a fork costs. But 25 ms of arrivals at one node is a handful of requests, and mostly noise.

**Signal.** Requests offered, refused ones included, times the measured service time. Queue length and concurrency were
passed over, since early refusal keeps both low exactly when demand is highest.

Each node smooths its count twice with a 200 ms constant. The gap between the two gives the slope. Both filters are
linear, so a planner just adds its nodes up, and a new planner needs no history. A slope counts only beyond 2.5 standard
deviations of Poisson noise (`TestNoiseIsNotARamp`).

**Three speeds.**

| Who | Acts on | Within |
|---|---|---|
| a node | its own queue reaching 12 ms: a local fork, unasked | the request that sees it |
| a planner | the forecast 50 ms ahead: instances | 25 ms |
| a planner, the lead | the forecast a second ahead: images and rights | 25 to 50 ms |

Instances are sized for a whole site: `busy/0.96 + 0.25*sqrt(busy)`. With `/0.92` and `0.3`, the simulated
`onsale-16` cost 1.37 for a p99 of 6.5 ms; this and a quicker fall give 1.31 and 7.2 ms. Sizing each node alone was reasoned out, not built:
with three or four busy instances a node, rounding up alone would cost an eighth.

**How far ahead to move images.** The simulator, five seeds, median (worst), commit 3c1a7ce:

| Ahead | `varied/steep-16` p99 | `varied/slow-links-16` lost |
|---|---|---|
| not at all | 12.9 ms (16.1) | 0.012% (0.16) |
| 0.75 s | 6.5 ms (6.5) | 0.000% (0.14) |
| 1.5 s | 6.3 ms (6.6) | 0.002% (0.03) |
| 3 s | 6.3 ms (6.5) | 0.39% (0.58) |

Looking ahead is worth less than we thought, because holders start with spare room and requests can spill. Too far ahead
hurts: every node fetches at once, and the transfers crowd each other and the requests. On real processes sharing 32
cores, `onsale-16` lost 0.81%, 0.89% and 5.8% at 1.5 s, and 0.37%, 0.46% and 2.9% at 0.75 s (commit ee70142, run in turn).
We took 1 s.

## What went wrong

- **The start of any load looked like a ramp.** From silence to a steady 40,000 requests/s, the filters saw a slope, and
  `onsale-800` began its spike with 190 images where it should have had 160. That flattered us. The first 150 ms after
  a silence are now simply averaged.
- **Scaling in took 2 to 4 s,** and `varied/second-wave-16` cost 1.84. A local fork takes 10 ms, so holding on buys
  nothing. A count now falls after 200 ms if need is a fifth below it, and after 2 s if only just below; the waits grow
  with the measured start time. The cost fell to 1.60, and a minute of steady load still changes the count at most ten
  times (`TestSteadyDoesNotFlap`).
- **Idle holders were woken by overflow.** A request spilled to a node with no instance made it fork one. Ten instances
  ran where five were wanted. Such nodes are now offered only when no other is.
- **Idle nodes remembered an older revision.** A release made requests ten times slower. The one busy node said so, but two idle ones
  still reported the old time, and the site took 0.97 ms for the mean of what was 5.1. So it asked for one instance where it needed three, and
  refused 55% for as long as an outside check watched. Nodes without an instance now count only if no other has timed the function.
