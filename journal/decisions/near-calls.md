# Keeping a buyer's calls on one node

**Problem.** In `hard/shop-stranded-16` nodes forwarded 47% of all requests, and `pricing` held its too few instances through each hop to `rates`. With two instances of `rates` in a site of four nodes,
no even spread can make those calls local. On 32 machines the shop forwarded 67%.

**Decision** (44a2c4b6, 59747cd5). `plan/site/near.go` gathers the functions that call each other on as many nodes as the smallest has instances, and two at least. It takes more if they would fill
80% of those nodes' room or an eighth of their cores, and gives up once other busy functions want an eighth of the site. Rights go to those nodes ahead of the demand, and so do images that the calls would repay.
An instance elsewhere is recalled if it starts quickly. The price is that one node's death strands about half of a site's rights for the chain.

A caller whose requests took over 100 ms was also routed as if its queue stood, though a lane came free every 4 ms. Full sites then passed their buyers round. Lanes now count (c1fb6b87).

## Each part

`hard/shop-stranded-16`, simulated on ten shared cores at a speed of 0.95. The seeds differ from row to row.

| | Checkouts lost, % | Hops, % |
|---|---|---|
| Before | 11.4, 12.4 | 52 to 57 |
| Lanes count | 12.2, 10.8 | 44 to 47 |
| And gathered, only where the images are | 8.5, 10.4 | 39 to 47 |
| And with copies, on nodes that stay chosen | 3.1 to 7.2 | 25 to 31 |
| **And strays are recalled** | 0.7 to 7.2; median 4.0 | 11 to 17 |

With costs that make `shop-32 --concurrency default` as busy as it was on machines, checkouts lost 1.0 and 1.5% for 1.7 and 2.3%. The chain is gathered there only until the other functions rise.
It copies images meanwhile, which took 5 points more of the cores. That has not run on machines.

## Real processes

Ten cores of a quiet 32-vCPU EPYC, beside two other such runs. Each figure is one run, and "before" also lacks [the rule for full nodes](fewer-hops.md). Of five runs each, four before and two after
outlasted the time that we had allowed them, and left no figures. So the seeds are not paired: 79103 before, and 79101, 79104 and 79105 after.

| | Lost before, % | After | Hops before, % | After | Cores busy after, % |
|---|---|---|---|---|---|
| `hard/shop-stranded-16` | 22.5 | 9.8, 4.1, 9.6 | 44 | 15 to 18 | 76, 70, 78 |
| `hard/shop-many-lanes-16` | 23.2 | 15.0, 6.4, 14.6 | 39 | 18 to 29 | 83, 70, 81 |
| `hard/chain-wake-12` | 5.5 | 4.0, 3.7, 3.4 | 71 | 40 to 71 | 26 to 32 |

**The targets of 6%, 6% and 1% are missed.** The shop's loss follows the cores. Where they were over 75% busy, a quarter or more of it came before the kill.

## On machines

[The first runs](../measurements/shop-32-on-machines-0.4.md) did not show a gain, so we ran `shop-32` with and without gathering, on the same 32 machines and seed. One run each:

| | Lost in all, % | Without dead nodes | Checkouts, likewise | Their typical time, ms | Calls to `seats` that took a hop after the kill, % |
|---|---|---|---|---|---|
| Spread | 2.2 | 1.5 | 18 | 165 | 100 |
| **Gathered** | 0.94 | 0.26 | 2.5 | 128 | 45 to 59 |

A second gathered run on that seed lost 1.3%, and 6.6% of its checkouts. With a quarter of the time withheld by the hosts, two gathered runs lost 38 and 45% of theirs; none was spread then.

So it stays. [Each link's time](calls-between-queues.md) agrees: spread, a checkout holds its lane 15 ms longer, and that is enough for the lanes to run out.

## What failed

- **Copies for a chain that has just woken** took the cores from its starts: the simulated `chain-wake-12` lost 4.9% for 0.3%. They now wait for 750 ms of traffic, and for idle cores.
- **Choosing the nodes anew at each step,** by the images that they held. Standby dropped a copy that had no instance yet, and the choice moved on.
- **More holders for a caller, and a copy of any image that its hops would repay** (0c656187, removed in e34c2679). On four seeds of the simulated `shop-32`, checkouts lost 1.3% with the first, 1.3% with both, and 1.5% with neither. That is within chance.

## Not built

- **Refusing at the door for a full callee.** [The objection](one-deadline.md) stands, and in this shop the refused call is the first, so little work is wasted.
- **A quicker wake.** In a real run a site started over 30 instances in 0.4 s, and their samples queued at the one or two below them. With none in excess, the samples would still take 150 ms in turn, and the first buyer 57 more, before any fork or load from disk.
