# Idle memory holds images

## The problem

On 32 machines 0.1 lost 0.15% of an on-sale on one fleet, and 1.2 to 2.0% on a slower one, while each idle node held 1,086 MB of
blank memory. With the image staged on every node it lost nothing. So idle memory should hold images, without anyone knowing
of a spike. [overwriting.md](overwriting.md) has the memory's side; this page has what is kept where, and how it gets there.

## Who chooses

| Option | |
|---|---|
| Every node computes one assignment from the catalog, by rendezvous hashing | Rejected on paper. It needs no messages, but cannot see what each node runs. A node's slot would go to an image that it has anyway |
| **The site's planner, from its nodes' reports** | Chosen. What the nodes hold is the only state, so a new planner moves nothing that is well placed |

The choice is package `plan/standby`. A site's first copy of an image outranks every second copy, and the k-th is worth the
function's demand over k, for each byte. Demand is the site's share of the quota, twice its share of the next day's schedule, and its
own past peak. Those weights are a judgement: no measurement has tested them, and a planner that fails forgets the peak.
The nodes' [disks](disk-cache.md) have since become a second tier, and more nodes may fill at once.
An exchange must gain a quarter, so exchanges end (`TestAnySiteComesToRestWithinItsLimits`).

We first stopped at enough copies to run the quota. Nodes without a copy then kept a blank of the same size, so we let copies
beyond the quota stay, at the least worth.

## How it travels

| Option | |
|---|---|
| As one more case of the planner's ordinary copies | Rejected on paper. The planner counts on an arriving image, and hangs a spike's children behind it |
| As a companion function, like a canary's image | Rejected on paper. It doubles every report, also at rest |
| **Apart: a node reports no copy until it is whole** | Chosen. Parents must be whole, feed two children each, and a quarter of a site fills at once |

Any image that moves for demand, anywhere, cancels standby copies, and they wait for 3 s of calm. A cancelled copy starts again
from nothing. A fleet that never has 10 s of calm would never fill; we have not seen one.

A node with a trickle of requests starts and ends an instance many times a second. If its image counted as running, the node would
fill another and evict it at once. So an image leaves the limit only after 10 s of unbroken use.

## Five sales, and room for one image

`five-sales-16` on one quiet 32-vCPU EPYC. Lost, in per cent: the best and the worst of the five functions, for each of three seeds.

| | Seed 41 | 42 | 43 |
|---|---|---|---|
| as first built | 0.004, 10.7 | 0.21, 17.6 | 0.21, 7.2 |
| **no copies for room that another function has taken** | 0.07, 8.2 | 0.036, 0.78 | 0.031, 0.31 |
| and twice as many copies at once | 6.6, 12.2 | 2.7, 7.9 | 4.9, 10.1 |

The simulator had lost nothing in the first row. In a real run 86 of 139 copies were for functions that were not on sale: a spike
took their holders' room, the planner copied them elsewhere for headroom, and the limit evicted those copies, again and again.
Without a limit each such copy had happened once, and gone unnoticed.

Our guess that the remaining loss came from too few copies at once was wrong by a factor of ten or more: the sixteen nodes share their cores.

Two more seeds of the chosen row lost 6.8 and 9.5% of their worst function, on a host that was busy at times. **So the target
of 0.1% is missed by far.** One run with `--policy full-only` lost nothing, which points at lazy clones: they take
requests, and then wait for pages on cores that the copies are using. One run is not proof.

## On 32 machines

Four cores each, four sites, the checkout. Each figure is one run. The on-sales and bursts are of 3074406, and their reports are in
[journal/measurements/reports/fleet](../measurements/reports/fleet/). The first `prestarted`, steady and release runs are of 5f61e66.
One more on-sale, at b8386f0, lost nothing, with a p99 of 19.5 ms.

| | Lost, % | p99, ms | Cost | Idle node, MB |
|---|---|---|---|---|
| `onsale-32`, five seeds | 0 in each | 16.5, 14.3, 16.7, 16.3, 19.6 | 1.29 to 1.33 | 686 to 688 |
| `prestarted`, the first three | 0 in each | 12.6, 15.0, 13.8 | 1.43 to 1.44 | |
| `burst-32`, five seeds | 0 in each | 30.3, 20.9, 21.8, 22.5, 16.1 | 1.35 to 1.37 | 685 to 687 |
| steady load | 0, 0 | 14.9, 14.2 | | |
| and a release during it | 0, 0, 0 | 17.6, 14.6, 20.1 | | |

Nothing is copied during these spikes, so they measure local clones and routing alone. We did not measure a refresh.
Seen from outside during a release, the median machine used 14% of its CPU and 11% of its memory, and the busiest 27% of its CPU.

## When the image has been evicted

This must be no worse than 0.1. Lost, in per cent, on the same machines, in turn:

| | `onsale-32` | `burst-32` |
|---|---|---|
| 0.1 | 2.02, 1.39, 1.54, 1.18; 2.74, 1.45 | 20.4, 21.8, 22.2, 19.4; 21.6, 23.1 |
| 5f61e66; b8386f0 | 2.94, 1.33, 1.50, 1.54; 3.70, 3.81 | 24.3, 24.1, 24.9, 25.6; 23.5, 25.3 |
| 3074406 | | 23.9, 22.6, 22.5 |
| 3074406, new clones taking their full share at once | | 25.5, 23.4, 25.3 |
| 3074406, running 0.1's module | | 22.9, 21.7, 27.0 |
| febd62e, the last before standby | 1.47, 2.12, 1.26 | 22.2, 24.1 |

The first two rows are pairs. The burst lost more than 0.1 in all six, by an eighth at the median, and the on-sale in four.
After four pairs we had thought the on-sale level. We guessed at the slow start of new clones, at the larger module and at standby
itself, and taking each away did not bring 0.1's figure back. **This is a regression, and its cause is not found.** The commit
before standby seems to have it too, so the next thing to time is a lazy clone's first answers under the new scheduler.
