# A slow node sheds its buyers

**Problem.** At 800 nodes, ten of 200 machines had 91% of the loss. Their hosts withheld 20 to 70% of their time. A starved node gave up
its instances, but kept its share of the buyers and forwarded them, at about the cost of serving them. Nothing told a balancer.

**The limit** is what enters such a node before the balancer hears: its buyers of about 0.35 s.

**Test beds.** Unless a table says otherwise, each figure is one run on ten cores of a shared 32-vCPU machine, whose speed varied by a half within minutes.
*Starved* is `starved-16` at 6,000 requests a second, with three nodes held to 0.12 cores. *Full* is the same fleet with no fault at 10,000, which fills the cores.
*Pinned* is `fleet run` with one site of five nodes, each on two cores with its own generator.

## The signal

All were logged side by side, ten times a second. These are nodes' means at the peak.

| | Healthy | On full cores | Under a quota | 70% taken by real-time loops | |
|---|---|---|---|---|---|
| Idle cores in `/proc/stat` | 38% | 5% | 39% | 7% | Misses a quota, and cannot tell busy from starved |
| Threads waiting for a core (`schedstat`) | | 0.9 to 3.1 | 5.9 to 6.4 | | A file for each thread. By its definition it misses a running thread whose processor the host has taken |
| Go's wait of a runnable goroutine, ms | 0.03 to 0.07 | 0.6 to 2.5 | 20 to 58 | 2.9 | Free, but the loops look like plain load |
| **Share of time by which naps of 4 ms overran** | 0 to 1% | 16 to 35% | 88 to 94% | 59% | One signal for every cause, at 250 wakes a second while requests come |

The loops stand for steal time. A real host's was not tried. A cgroup's count of throttling and the steal column each see one cause, and were not built.

## The rule

The weight falls in proportion to the waiting and rises at a steady rate, so it settles and does not swing between 100 and 1.

**Our wrong guess** was that a node could judge itself, since weights are relative. On full cores equal nodes wandered between 6 and 50, one got 1,350 buyers a second and
its neighbour 770, and *full* lost 12% for 2.5%. Their waits came from their instances, which shedding does not relieve. So a planner now tells its nodes the site's lower
quartile, and each tolerates more as that rises. A planner that hears no majority tells nothing, or a starved node that its site had left would compare itself with itself.

The recorded waits were replayed through variants. The tolerance is a power of the share for which the others run.

| Power; the share is | *Full*: weight that 1% and 10% of moments are under | *Starved*: the same, of its healthy nodes | Extra time to fall to 30 |
|---|---|---|---|
| 0; each window's | 5, 8 | 49, 83 | |
| 2; each window's | 33, 62 | 59, 92 | 0 |
| **4; each window's** | 68, 100 | 68, 96 | 0 to 0.1 s |
| 3; half smoothed | 91, 100 | 88, 100 | 0.1 to 0.3 s |
| 3; smoothed over 200 ms | 100, 100 | 99, 100 | 0.2 to 0.3 s |

We took the quick one. A false dip costs little while the other nodes are well.

## Instances and rights

A node's weight multiplies its part of the instances and of its peers' overflow. Without the second, a node that had shed its buyers looked the idlest.
Below half its weight it starts no instance by itself, and counts as sluggish when rights are short. Simulated, with four of 16 nodes starved at the peak and a quota of 60 for 54:

| Lost, six seeds | |
|---|---|
| Before | 7.5 to 19.8% |
| Weights, instances and overflow | 2.2 to 4.3% |
| No starts of its own | the same; the simulator does not make them. A real starved node had gone from 2 to 5 instances in 0.3 s, and kept 4 to 6; it now keeps 2 or 3 |
| Its rights are recalled | 2.0 to 4.0% |

The simulator first took one moment's wait for a whole window's, and shed on cores that were 39% busy. Those rows are from then. Averaged over a node's jobs, the last is 2.5 to 4.9%.

Planners are still chosen by name. In the runs of *starved*, one or two of the starved nodes were first in their sites' lists, and nearly all the loss was in the first second and a half.

## The balancer

HAProxy's agent check has a port of its own, since it speaks neither TLS nor HTTP. `leastconn` became `roundrobin`: with idle browsers counted, a node whose weight
rises would get every new buyer until it had caught up. That is reasoning, and was not measured.

A fleet's generator asks its own node 20 times a second. Only while that sheds does it ask 16 others, five times a second. So a site's checks grow with its nodes and not with their square.

## Results

On a 32-vCPU EPYC that ran nothing else, at f89f2ecd and in turn with that commit less its weighing. The machine's processors waited 23 to 167 s for their host in each turn.

| Lost, by seed | | 7801 | 7802 | 7803 | 7804 | 7805 |
|---|---|---|---|---|---|---|
| `hard/starved-16` | without | 6.3% | 10.8% | | | |
| | with | **10.2%, not valid** | 0.32% | **0.53%** | 0.13% | 0.29% |
| `onsale-16` on 24 cores | without, and with | | | 0, 0 | 0, 0 | 0, 0 |
| The same at 15,000 a second and 100 MB, on the other eight | without | | | 51%, not valid | 32% | 47% |
| | with | | | 29% | 50% | 0.7% |

The target was under 0.5% for all five, so **it is missed**. The run of 10.2% lost 391 requests until its last two seconds, and 15,281 in those. Its report was not kept, and a stall of the host is only a guess.
The overloaded runs follow the host's speed, and show neither a gain nor a cost. Of the other runs' loss, 0.1 to 0.25 points come before or just after the balancer hears.

Earlier runs:

| Lost | Weights ignored | Heeded |
|---|---|---|
| *Starved* | 14.1% | 0.09, 0.16, 0.26 and 0.52%, as the rule changed |
| *Pinned*, real-time loops take 70% of one node's cores | 0.38%, p99 128 ms | 0.04%, p99 42 ms |
| *Pinned*, 20 ordinary busy loops there | 0 | 0.006% |
| *Pinned*, 75% taken in bursts of 1.2 s | 0.01% | not run |
| Simulated `starved-16`, three seeds | 5.2, 0.03, 5.3% | 0.01% at most |
| Simulated, two nodes starved for 1 s in every 2, six seeds | 1.8 to 5.1% | 0.7 to 2.9% |
| Simulated, the busiest site starved throughout, six seeds | 37.1 to 37.6% | 36.8 to 37.8% |

*Full* lost 30% with the planner's figure and a power of 2, and 16% with weights ignored, in the next minute. The same run had lost 2.5% earlier, so this machine cannot tell.

**Not mended.** Weights move buyers within a site, so a site that is starved throughout loses what it did.

## Kept connections

A balancer that passes TCP on cannot move a browser that is connected. We had a node ask those to go that its weight no longer covered twice over, with GOAWAY in HTTP/2
(31de77f2, removed in 111e4283). *Pinned*, with browsers of four requests 2 s apart, and one node held to 0.12 cores at the peak:

| | Lost |
|---|---|
| Weights ignored | 13.1% |
| Heeded | 6.9% (not valid: four requests were still open), 6.0% |
| Heeded, and connections are ended | 2.0, 4.5%; on crowded cores, 4.1 and 7.8% (not valid) |

So it probably pays. But in three runs 5 to 33 requests broke, which none had without it; we suspect the close that follows a GOAWAY by half a second. In one run, 418 more found no connection; in later ones, those were handshakes
that the starved node left waiting for over 2 s. With a whole site starved it lost 16% for 7%, on full cores. It should come back once those are understood.
Until then, browsers lose far more at a starved node than the lab's plain buyers do.
