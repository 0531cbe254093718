# Planning for starts that take seconds

**Problem.** The planners were made for forks of 10 ms, and learnt a start time only by halves. With replicas, on a test's clock (`gateway/sizing_test.go`) and in the simulator (`cold_test.go`):

| | Before | After |
|---|---|---|
| Instances started by one queue of 400 ms, with starts of 1 to 40 s and a quota of 16 | 13 to 16 | 3 at most |
| One request with `min: 0`, a start of 600 ms and a deadline of 1 s | refused; two starts | served; one start |
| `Retry-After` with a start of 45 s | 43 s early | under 1.2 s late |
| A ramp from 2 busy instances to 11 over four starts of 15 s | none refused, 29 starts | none refused, 24 at most |
| Layouts of nine in which a drain fell below the minimum | 9 | 0 |
| The same for a release | 4 | 0 |
| Starts for 11 more instances of 50 s, in three sites | 13 | 11 |

**The node** begins with the deploy's measurement. It starts an instance only for a queue that would outlast the start, and keeps it for four start times.
With no instance, and no hope of one in time, it leaves the start to the planner; otherwise every node that a request entered would make one.

**The planner** looks a start ahead, but not with the filter of 200 ms alone, whose noise is multiplied by the distance. Beyond half a second it takes the largest of three forecasts:
half a second of the present slope, three seconds of a surge, and a gentle ramp seen by filters of half the start time. A rise must last 200 ms, which is how long one burst's slope does.
A ramp is noticed late, so instances are planned to be 70% busy. Without that the ramp above lost 2.8 to 4.1%, and with it at most one request; those runs offered about 8% more than the test does now.

**Successors.** A drain waits until the lead counts enough lasting instances elsewhere, or until none has been starting for half a second. With a quota of 2 that was not enough:

- The right of a draining node's instance counted as its site's, so the site asked for no other.
- The rule that no node gets the whole quota kept the second right from a release, and from a site with one node left. It now gives way to a successor. Starting that on another node would be safer, and was not built.

**A site that vanished.** A planner that went idle skipped the report that it had promised, and the lead gave the site up for 130 ms and moved its floor. With forks nobody had noticed.
With replicas it cost two starts of 50 s. To report at every idle step also cured it, but left the rights of one text scenario unevenly spread; it now reports early only when it slows down.

## What it costs

`--policy cold`, with starts of 4 s, three seeds:

| Lost, and `cost_ratio` | Before | After |
|---|---|---|
| `onsale-16` | 13.3 to 18.6%, 2.30 to 2.46 | 28.4 to 29.0%, 2.73 to 2.75 |
| `burst-16` | 32.1 to 34.2%, 2.94 to 3.02 | 35.8 to 36.2%, 3.08 to 3.11 |
| `varied/steep-16` | 7.9 to 8.5%, 2.06 to 2.08 | 12.7 to 12.9%, 2.11 to 2.12 |

That is worse, and most of it is the first bug above. In the trace of one seed of `onsale-16`, the old nodes took their starts for forks, and began 20 or more instances for a load of 2.4, two seconds before the sale.
Those were ready just as it peaked. A sale that begins later than that would have had no such luck. The rest is the wait of 200 ms: the planner asked for most of the quota at 2.6 s, and before at 2.4 s.
To believe a rise at once while it still steepens would win some of that back, but a burst that is spread over 100 ms would then start the whole quota. That was reasoned, and not run.

## Left

- A stop ends after `--drain-timeout`, whether or not the successors are ready.
- A node with room for only one instance ends it before it starts the successor of a release.
- A node that has never cloned a function takes its first clone for a quick one, and may start one that is not needed.

## When the main revision becomes the smaller side

An outside check found that `deploy --traffic 80`, or a change of split that swaps the sides, lost 9 to 12% of requests with replicas (4 of 4
runs) and none with clones. Every instance was then a canary, so each node hid its capacity and waited for a start of seconds. A node's former
main revision now serves as before until the new one has opened there. A true canary that is alone beside a starting replica sends requests
elsewhere. The same check then lost none.
