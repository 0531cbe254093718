# Copies on shared cores take turns

This was removed when heat became a [prediction](prediction.md), and [has come back](#what-01-did-better).

**Problem.** With real processes on one machine `crowded-24` lost 10 to 14%, and on `burst-16` the rival `doubling` lost less than we
did. The tree assumes that each receiver brings its own cores, so it starts every copy at once. Fourteen copies on one machine then all
take 1.65 s, where one takes 0.5, and the holders are starved meanwhile. Nothing is gained until the end.

**Test bed:** real processes on one quiet 32-vCPU EPYC, variants in turn, three seeds each. Every run is shown. The two tables are from
different machines.

| Lost, % | `crowded-24` | `burst-16` |
|---|---|---|
| all at once | 15.7, 15.0, 13.6 | 11.2, 14.1, 11.0 |
| no forecast, and no room kept spare | | 11.1, 13.5, 12.6 |
| no copy for the forecast while requests are slowed | 10.2, 16.1, 14.5 | |
| two at a time in each site | **5.3, 6.7, 6.9** | 8.8, 10.3, 9.0 |
| the same, without lazy forks | 4.4, 7.8, 5.7 | |
| one at a time in each site | | **7.4, 9.8, 7.5** |

We had blamed needless copies, and meant to pause them once demand levelled off. That was the wrong guess. With turns just as many are
made, and half as much is lost. It is the order that matters: the first copies end early, and serve while the rest follow.

Both bold cells are four copies on 32 cores. Hence the rule, of one copy for every eight of a site's share of the cores. Two things remained.
The lead's doors, the nodes through which other sites draw, were given the image out of turn. And where the link is the limit, turns only delay.

| Lost, % | `burst-16` | `slow-links-16` |
|---|---|---|
| all at once | | 1.6, 1.3, 1.7 |
| turns, and more after a second in any case | **5.7, 7.2, 6.5** | **1.4, 1.7, 1.4** |
| and only one wave of doors | 5.2, 5.0, 5.6 | |
| and more after 150 ms if half the machine is idle | 5.2, 5.1, 5.7 | 1.4, 1.7, 1.3 (with all doors) |

Watching the machine gained nothing, so it was left out. Fewer doors lost less, so we took them (they are still in 2377ac2).
**We had not looked at what that costs when a parent fails.** With one door, all other sites hang on one node. `orphans-16` kills the busiest
parent and freezes the next:

| `orphans-16`, a third machine | Lost, % | Capacity, s |
|---|---|---|
| all at once | 7.9, 8.8, 9.2 | 1.4, 1.4, 1.5 |
| **turns, with all doors** | 9.4, 10.6, 9.0 | 1.7, 1.7, 1.7 |
| one wave of doors | 11.9, 13.7, 12.4 | 2.0, 2.3, 2.2 |
| the same, and more after 0.6 s | 10.4, 14.2, 13.6 | 2.1, 2.0, 1.9 |

One wave of doors saves a point without a fault and costs three with one, so doors take no turns. Turns still cost a point here, and
gain about five in `burst-16` and nine in `crowded-24`.

## Who shares

A node is told, by `--neighbours`, which `forktree up` sets. Comparing the kernels' boot ids would need no flag. But virtual machines that
are resumed from one snapshot can have the same id, and a fleet of those would copy to one node at a time.

**Nodes with a machine each are not affected, so this gains nothing for a fleet of them.** It helps where containers share a host, and
it brings runs on one machine nearer to what separate machines do. The rival policies take turns too.

A scale request that names nodes or a mode takes no turns, since it asks for just those copies.

The fault tests take none either. With turns, on two cores, a planted bug that grants too many links went unseen, since no two copies
overlapped. They now run as before, with `--neighbours=0`. Turns meet faults in the soak and in the simulator.

## What it uncovered

Random fault schedules now run on shared cores too, and one in a thousand ended a scale request at 41 of 42. A site's only holder had
nine rights and room for eight. The planner took that for a lack of rights, and so gave the image to no node that had none; and rights move
only to nodes with the image. Starting every copy at once had hidden it. Full holders with rights to spare now count as a lack of room.

## What 0.1 did better

Waves, pushing and the old rule for lazy clones had gone together, and c10dbb62 lost more than 0.1 wherever the image had to move. So each was taken out of 0.1 alone.

**Test bed:** 32-vCPU EPYC virtual machines whose hosts had other tenants, evicted, the scenarios' own seeds. **Each figure is one run.** In those marked * the virtual
cores waited long for the host's.

| 0.1, lost, % | `burst-16` | `stadium-20` |
|---|---|---|
| as released | invalid*; 6.3 to 8.4 earlier | 3.1*; 0.3 to 1.6 earlier |
| without waves | 10.7 | 5.0 |
| without lazy clones | 6.1 | 1.0 |

**It was the waves.** Without them, pushing lost as much as pulling does. Its lazy clones gained nothing.

### The new rule

Nodes now find out who shares their cores, so there is no flag. A site sets aside 6 ns of its share of them for each byte of a copy at its link's speed, or 12 when there is no scale request.
So slow links get no waves, and neither do machines of their own. A site that imports runs one copy at first, and offers as many doors.

| Lost, % | no waves | 3 ns | 6 ns | 12 ns |
|---|---|---|---|---|
| `burst-16` | 9.6, with the new records alone | 7.8 | 10.9*; **5.9** with seed 301 | 6.0 |
| `orphans-16` | | 9.8, with two importers | **9.8** | |
| `stadium-20` | | | 3.4; `full-only` 0.44 | **0.73** |
| `varied/crowded-24` | | | 2.8 | **3.0** |
| `varied/slow-links-16` | | | 1.4 | |
| `one-show-16` | | | 5.0 | |

With 6 ns `burst-16`'s request was ready after 1.5 s, and with 12 after 1.8, which is why a request gets the larger waves.

**Wrong guess: the median of the measured links would do.** Speed tests on shared cores gave 4.6 to 10 Gbit/s for equal links, and the waves came out so large that they held nothing back. The best is used.

**Wrong guess: clones that start just before the end are free.** In the simulator they gain. In `stadium-20` a copy took 3.0 CPU seconds with them and 2.4 under `full-only`, and instances took
more CPU too. So on shared cores they now start only beside a copy of over 2 s. The table is from before that change, and has the [faster cipher](cheap-copies.md) that was later removed.

`varied/slow-links-16` loses 0.4% in the simulator, and lost 1.4% here, as 0.1 did. Why real lazy clones add so little there was not found.

### As built, in turn with 0.1

91322441 against 7b44b41 on one such machine, with new seeds. Every run is shown, and all were valid. Each version ran its own harness, and the newer gives nodes sessions of their own.

| Lost, % | Seeds | 0.1 | Now |
|---|---|---|---|
| `burst-16` | 401 to 403 | 11.23, 6.35, 5.94 | 6.86, 6.46, 7.56 |
| its request ready, s | | 1.66, 1.11, 1.13 | 1.55, 1.61, 1.59 |
| `stadium-20` | 401, 402 | 1.72, 0.64 | 2.73, 0.86 |
| `orphans-16` | 401 | 9.47 | 10.62 |

With seed 403 of `burst-16`, `full-only` lost 7.66%, `lazy-only` 7.27% and `random` 6.73%.

**Most of what c10dbb62 lost is won back, but 0.1 was still ahead in five pairs of six,** and the goal was a third better. The sixth had the machine's first run. What the runs suggest:

- 0.1 orders its first eight copies within 0.06 s. Now only a site's first is ordered that soon, and its second, and the imports, after 0.07 to 0.14 s.
- Six copies, two of them imports that end after 1.2 to 1.4 s, are too few for the request, so it waits for the second wave. 0.1 has three in each holder's site.
- A lone importer is fragile. With a parent killed and another frozen, 1.71 and 1.85 images entered a site, against 1.02 for 0.1 and 1.05 with two importers.
- A copy under load still takes 2.4 to 2.6 CPU seconds in `burst-16`, with the standard cipher, where it took 2.8.
