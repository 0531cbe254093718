# A large shop in the simulator

## Problem

`shop-800` has 800 nodes, 16 functions and a million calls a second. After 11 minutes the simulator was still in its set-up.
It also let planning take no time, whatever the number of functions. All times below are from one 32-core VM with a load
average of 50 to 90 from other work, each from a single run. CPU seconds say more there than elapsed ones.

## The charge for planning

A node's loop is one thread. A turn costs 30 µs for each message that it reads or writes, and 13 µs for each function in
that. Its messages leave when it ends. Of the 13, 6 are the codec, timed on `shop-16`'s messages (370 bytes a function), and 7
are decisions, from a profile of the simulator. It has not been fitted to real nodes. Messages to the node itself are free.

In `shop-800` the median node then plans on 2% of a core, and the busiest on 40%.

## Speed

The bound is the product's own planning: 800 nodes × 16 functions × 40 reports a second, at about 30 µs each, is 16 CPU seconds
for each simulated one. The profile is flat, and mostly cache misses. Set-up lasts about 120 simulated seconds, all at that rate,
since holds keep every function awake. That comes to about 40 minutes before the requests are counted.

| Tried | By itself | Kept |
|---|---|---|
| Advising huge pages for the heap | 46 CPU s for the first 8 simulated ones, against 51 | no; never committed |
| Starting all functions' instances at once | the first 4 s took 80 CPU s against 20, for having all the copies in them | yes |
| Set-up's copies arrive whole | at rest after 20 simulated seconds, where an eighth of the fleet had needed 116; 205 CPU s | yes |
| Nodes' turns in parallel batches, every 2 ms (90cd05dc) | 2 s of the peak took 98 s, since requests stayed on one thread | no (a48229b0) |
| Sites side by side, in windows of 2 ms (a48229b0) | 2 s of the peak take 30 to 42 s | yes |

The first guess was that requests would be the cost, and the second that they would not matter. Both were wrong: planning is
the cost until the ramp, and then a request's event takes about 10 µs, because its pool is never in the cache.

A whole run now takes about 1,000 CPU seconds, and took a little under 9 minutes. The threads meet 500 times in each simulated second,
so a crowded machine slows it badly: at a load average above 100, a run had not ended after 15 minutes.

Whole copies and parallel sites apply from 1,600 nodes × functions. **Whole copies may flatter standby:** a real run begins after
120 s even if the fleet is not at rest, and this one always waits until it is.

## What the shop lost, and why

An eighth of the fleet and of the traffic (5 sites of 20), with the scenario's seed, in percent:

| | In all | The checkout |
|---|---|---|
| At first | 8.1 | 18.9 |
| [A dead site's buyers spread evenly](../bugs/bug-sim-dead-site-buyers.md) | 0.75 | 7.8 |
| A server's restore takes turns on the cores | 0.23 | 2.1 |

**Both gains are corrections of the simulator, and not of the product.** A restore had been one job in the cores' queue, so one
Java clone stopped all eight cores for 19 ms, and twelve stopped them for over 170. On a real machine a thread waits 1.2 ms
among four others on its core (`BenchmarkCrowdedWake`). A restore now runs in turns of 3 ms, and a crowd slows it too. That alone took
`shop-16` from 0.16% to 0 and `shop-faults-16` from 0.41% to 0.24%. Go's forks are modelled as before.

With [the shop's placement and the reserve for a lost site](shop-placement.md), the whole of `shop-800` at 653d0604, standby on,
with its own seed:

| In all | checkout | search | browse | each of the rest |
|---|---|---|---|---|
| 0.068% | 0.21% | 0.11% | 0.08% | 0.06% or less |

98% of that was in flight on the site that died. No node was short of cores.

This is one seed, on modelled nodes with eight cores each. It says little about crowded machines: a real `shop-16` on one
machine, somewhat earlier, lost 7.2%.

## Four new seeds

At fddb486e, side by side on a quiet 32-vCPU EPYC, seeds 21261 to 21264 each took 170 to 175 s and 1.9 GB. They lost 0.080, 0.070, 0.073 and 0.075% in all.
The checkout lost most: 0.37, 0.32, 0.31 and 0.27%.
