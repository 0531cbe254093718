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
