# The shape of the fork tree

**Problem.** Two nodes hold the image and 798 want it. One copy takes 0.5 s on a link, and every site's link carries
one copy at a time in each direction. Whatever makes a link carry two copies, or wait for a whole one, doubles the time.

The trees now join only sites, and groups of nodes; within a group, [chunks are pulled](pulling.md).

**Test bed:** the simulator, five seeds, median (worst). `burst-16` has 4 sites; `varied/many-sites-160` has 40 sites of
4 nodes, so the tree between sites decides it. The variants are lab policies in commit 3c1a7ce.

| Shape | `burst-16`: lost | scale-out | 40 sites: lost | scale-out |
|---|---|---|---|---|
| binary tree, chunks forwarded at once | 4.3% (4.5) | 1.26 s (1.48) | 34% (37) | 1.85 s (2.01) |
| chain | 2.0% (2.1) | 0.87 s (1.07) | 24% (26) | 1.60 s (1.70) |
| 2 stripes | 1.9% (2.1) | 0.87 s (1.28) | 17% (21) | 1.05 s (1.23) |
| 4 stripes | 2.0% (2.0) | 0.87 s (1.17) | 18% (19) | 1.10 s (1.13) |
| **8 stripes** | 1.9% (2.0) | 0.82 s (1.07) | 16% (17) | 1.00 s (1.05) |
| 16 stripes | 1.9% (2.0) | 0.82 s (1.07) | 16% (17) | 1.00 s (1.05) |

(The 40-site run scores 4 s, not 10, so its shares are larger.) `star` and `doubling` are in
[the figures of 0.1](../measurements/performance-0.1-and-0.2.md).

A binary tree halves every link. A chain runs at full speed, but is 20 sites long. With stripes, a member spends its
whole uplink on one stripe and is a leaf on the rest, so each tree is two or three deep and no link carries more than
one image. Stripes also mean eight TCP windows and eight cores' worth of TLS. Sixteen bought nothing more. One greedy
function, `tree.Striped`, builds the trees both between sites and inside them.

## What else mattered

- **Choosing a parent by ramp-up, not by distance.** We first added up round trips along the path. But all connections
  start together, and each needs about ten round trips to reach full speed, so only the longest hop counts. That, eight
  stripes in place of four and naming every joining node as an outlet took the 40-site scale-out from 1.35 s to 1.10 s.
- **Planning all sites in one go.** Each planner tells the lead ahead of time which nodes it would pick next (its doors).
  The lead can then name nodes at both ends of every edge, with no exchange between planners.
- **A publisher never exports while its site grows.** Its uplink is taken by its own site, so other sites draw from the
  nodes that it feeds.
- **Latecomers.** A hold's nodes were planned at once, and the forecast added one more a site 50 ms later, when every
  uplink was taken. Making latecomers wait helped 40 sites (18.6% to 17.7% lost) but hurt `orphans-16` (3.5% to 4.2%).
  Giving a hold more nodes from the start helped both (15.6% and 2.8%).
- **Orphans form a chain.** A child falls back to its elder sibling, and only the eldest to the grandparent, which thus
  sends no more than before.

## Packing or spreading

At first, a fixed share of a node's room (the fill) was counted on before the next node was given the image.

| Fill | `burst-16` lost | 40 sites lost | `varied/slow-links-16` lost |
|---|---|---|---|
| 1.0, pack | 2.0% (2.1) | 16.3% (17.9) | 0.000% (0.21) |
| **0.7** | 1.9% (2.0) | 15.7% (16.9) | 0.002% (0.03) |
| 0.25, spread | 1.9% (2.1) | 15.5% (16.9) | 0.38% (1.05) |

We expected packing to win, as it moves fewer copies. On fast links a further copy is free, because each receiver brings
its own uplink, and packing leaves no room for local forks. On slow links spreading loses, because it fills every node's
link while requests need it. 0.7 has the best worst case.

**Real processes disagreed.** Where copies share CPUs with requests, a copy is not free. Worse, there was a loop: copies
slowed requests, slower requests looked like more load, and more load ordered more copies. `slots-24` made twenty, each
taking 2 s in place of 0.4 s. Lowering the copies' priority had already lost (see touched-memory.md). So now:

- images are planned on the service time from before they began to move;
- the copies that the forecast needs, at a fill of 1, are made at once;
- the further ones, down to a fill of 0.7, go to a quarter of a site at a time, and only while requests are not slowed;
- a joiner draws from a node that is still receiving, in preference to a holder that is busy with requests.

Lost checkouts on real processes, one 32-vCPU machine, the two commits run in turn, seeds 1 to 3:

| | fixed fill of 0.7 (e6ab353) | the above (164a8f9) |
|---|---|---|
| `onsale-16` | 4.5%, 1.9%, 0.02% | 0, 0.001%, 0 |
| `slots-24` | 15.9%, 7.0%, 7.1% | 0.18%, 0.02%, 2.3% |

The simulator had shown no loss for either: it underrates what a crowded CPU does to a request's wake-ups. In the 2.3%
run five copies were ordered at once. Our reading is that the planner took rights that were merely trailing the ramp for
rights that would never come; it now concludes that only when none have arrived for 600 ms.
