# Pulling chunks

**The problem.** An image was dealt into eight stripes, each pushed down a fixed tree. Pairs of machines differ fourfold, and a tree waits for
its worst edge. On 32 machines a scale-out from two holders took 2.4 to 3.6 s against a floor of 1.4. A bare program that pulls from several
neighbours took 2.2 to 2.5 s, but brought up to 1.55 images into a site. The last commit that pushes is 30590ab.

## The design

A node has **peers**, the others of its site that are fetching, and asks them for anything. It also has **sources**, holders or nodes of another site, and
asks them only for what no peer has or has claimed. Each parent's window follows what it delivers. Stripes remain in two places: they say which peer asks a
source first, and between sites each still has a tree, so that no site's link carries more than one image. Whatever a stripe's node is slow to ask for, another steals.

The code for trials, spare connections and going back to a parent is gone. The whole is 10% longer, 3,074 lines for 2,789, since choosing chunks is new.

## Test beds

Three sets of 32 rented four-core machines in four sites, called A to C, and the simulator with A's probe. **There were too few runs:** one or two of each kind where five
were wanted, and none on eight-core machines. The sets differ more than most designs do. A's floor was 1.42 s and C's 1.85 s. B was not probed, and its copies took
1.7 CPU seconds where C's took 2.4. Runs with a scale request were ended with their traffic, not 30 s after the request.

## The copy alone

The depot with no planner, requests or instances, 636 MB, set A, in turn. Seconds until the last node was whole; every run.

| | Seconds | Images into a site | CPU seconds a node |
|---|---|---|---|
| Pushing down fixed trees | 2.77, 3.03, 2.85 | 1.00 to 1.19 | 1.75 |
| Pulling along the same trees | 2.74 | 1.28 | 1.92 |
| Pulling from peers, with queues of 10 to 120 ms | 2.52 to 2.75, thirteen runs | 1.05 to 1.10 | 1.81 to 2.02 |
| and news every 20 ms, not 8 | 2.42 | 1.07 | 1.75 |
| and two sources for each node | 2.34, 2.52 | 1.12 | 1.84, 1.93 |
| The bare program, 615 MB | 2.27, 2.32 | 1.67, 1.63 | 2.28 |

So the bare program was not beaten. The holders' own sites were whole in 1.5 to 1.9 s, mostly. The others waited for the hop between sites, where one connection carried 613 Mbit/s
at the median. The length of a queue or of a run, and the socket's window, changed nothing that showed.

## What whole runs showed

**Joiners do not come together.** The first whole burst (A) took 2.92 s and lost 23.5%, no better than pushing. A site's nodes were ordered in four or five steps, and each batch
formed a group of its own. Two nodes fed their site and another, and one of them was whole after 5.3 s. So a group now grows, its stripes are dealt again, and exports move to the nodes that join.
That gave 2.14 s and 14.3% (B).

**Wrong guess: a group should grow until a node is whole.** On a ramp, two latecomers took the first three's cores, and those ended at 3.6 to 4.0 s in place of about 2.5 (C). A group now closes after a
quarter of a copy. In the same run later nodes took all their stripes from one holder that was idle when chosen and busy a moment later, and needed 5 s. They now draw on several. The two changes took that on-sale from 5.0% to 3.4%.

**Wrong guess: lone holders should share the stripes.** A busy holder seemed to be the limit, so we had each of the two send half an image (ea4d8a3, removed in bee335f). On B the burst lost 14.29% with it and 14.26% without.
With 40 simulated sites it lost 21.7% for 19.4%, as the trees got deeper.

**A hop costs a round trip more than a push.** A child now asks for its stripe ahead of the offer, in an order that all nodes share. That took 40 simulated sites from 21.6% to 19.4%, but brought 1.17 images into a site on uneven
machines, as claims on a lagging parent ran out. A parent now fetches first what its children wait for, which made it 1.02 to 1.05.

**Duplicates came from four places.**

| Cause | Images into a site | Cure |
|---|---|---|
| Asking a second source for what was only queued | 1.13, simulated | It waits as long as for a peer's claim: 1.02 |
| Every lazy link fetched the code, eight chunks at a time | about 0.15 of B's 1.18 to 1.33 | One at a time |
| Two groups in a site of 20 | 1.31, simulated | Groups of up to 24: 1.06 |
| Thieves counted their turns from the first offer by any source, so all were due at once | 1.06 to 1.49 on one machine | From each source's own offer: 1.09 and 1.10 |

On C it was still 1.12 to 1.19, and 1.51 with a parent killed and another frozen. `burst-16` on one machine gives 1.14 to 1.24. The limit of 1.1 is missed.

**A floor waited for copies that it did not need.** `calm-32` took 4.1 s on B, where there was room enough after 2.1.

**The property test** found a peer that offers chunks and never sends them: no source was asked, as the peer had them. A parent's oldest ask now counts in its speed.

## Every run on machines

Lost checkouts, and seconds until a scale request was ready. Standby is `evicted` unless said. The reports are in [journal/measurements/reports/fleet](../measurements/reports/fleet/).

| | B, 10f2086 | C, 22fcfdc | C, 3aad037 | C, 0.1 |
|---|---|---|---|---|
| `burst-32` | 14.3%, 2.14 s | 22.9%, 3.27 s; 21.9%, 3.09 s | | 32.3%, 6.2 s |
| `calm-32` | none late, 4.12 s | none late, 3.21 s | | |
| `orphans-32` | | 22.1%, 3.45 s | | |
| `one-show-32` | 6.9% | 11.8%; `full-only` 21.8% | | |
| `onsale-32` | 0.002% | 5.0% | **3.4%, 2.2%**; `lazy-only` 3.4% | **2.9%, 0.12%** |
| the same, standby off | | 9.1% | | |
| the same, standby on | | 0, p99 15 ms | | |
| `uneven-32` | | | 4.0%; `random` 4.3% | |

The runs under 3aad037 were of that change before a last edit, which does not alter a site with one group. No promise was broken in any.

## What is worse than 0.1

- **An evicted on-sale on slow machines**, in both pairs on C. 0.1 ordered two copies a site at first, which were whole after 1.6 to 1.8 s in two sites, and its lazy clones served from 0.9 s. Now three are ordered, which took
  1.9 to 2.9 s, and no lazy clone starts, since the whole heap is read. `lazy-only` did no better in its one run, so we cannot say which matters. Try each alone, in pairs.
- **Two-core machines**, simulated (`fleet/onsale-40`): 1.6 to 2.9% for 0.1 to 0.4%. Relaying takes a joiner's cores from its own copy. With no groups it lost 0.4 to 0.9%, but `onsale-32` then lost 0.06 to 0.56% for none.
- **`burst-800`**, simulated: about 9% for 7%, and 1.25 s for 1.05. Every link is full there. At each hop a chunk now waits in a peer's window before the exporter has it. Shorter queues gave 8.8%.
- **`burst-16` on one machine**, three runs in turn with 593af92: 10.3 to 12.3% for 5.2 to 8.6%. [Waves](waves.md) went at the same time; we did not tell the two apart.
  CPU for each copy was level, 2.79 s for 2.73. With standby on, `onsale-16` lost nothing in either.
- **`varied/slow-links-16`**, simulated: 1.7% for none. The old rule started lazy clones there, and the new one does not.

Images no longer pass between a node of 0.1 and a newer one.
