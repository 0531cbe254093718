# On real machines

We ran the on-sale on up to 320 rented virtual machines, as [docs/lab.md](../../docs/lab.md#on-many-machines) describes. **The 800 of the design could not be had**,
so nothing here was measured at that size. All of this page is of 0.1, without standby;
[performance-0.1-and-0.2.md](performance-0.1-and-0.2.md#with-standby-as-shipped) has 32 machines with it.

On 320 machines the on-sale lost 0.20 to 0.53%, and on 40 small ones 0.05 to 0.23%. Cold starts lost 16 to 22% on
[earlier fleets](performance-first-fleets.md) of those sizes. **The burst missed its target on the 320:** it took about 7 s.

## The latest runs

Two commits took turns on the same machines, with one seed for each pair. d2bdfe9 is the last without [surge copying](../decisions/surges.md);
a58ccf8 added it, and 18c427b has three fixes more. The reports are `SCENARIO-COMMIT-SEED.json` in [reports/fleet/](reports/fleet/),
the 320's without their trees.

| Fleet and run | Commit | Seeds | Lost, % | p99, ms | Cost |
|---|---|---|---|---|---|
| 320: on-sale, to 360,000 requests/s | d2bdfe9 | 211, 212, 213 | 2.38, 2.70, 2.51 | 200 to 201 | 1.40 to 1.42 |
| | 18c427b | 211, 212, 213 | **0.20, 0.48, 0.53** | 152 to 167 | 1.38 to 1.41 |
| outage | 18c427b | 21 | 1.19 | 173 | 1.41 |
| burst | d2bdfe9 | 221 | 52.7 | 214 | 1.40 |
| | 18c427b | 221, 222 | 60.1, 63.7 | 217 | 1.39 to 1.45 |
| `cold` | 18c427b | 211 | did not start (a) | | |
| 40: on-sale, to 45,000 requests/s | d2bdfe9 | 201, 202, 203, 204, 205 | 0.16, 0.89, 1.23, 1.11, 1.68 | 135 to 206 | 1.37 to 1.43 |
| | a58ccf8 | 202, 203, 204, 205 | **0.23, 0.05, 0.13, 0.08** | 76 to 162 | 1.36 to 1.40 |
| | a58ccf8 | 201 | invalid, 2.05 (b) | 156 | 1.39 |

Surge copying lost less in all seven valid pairs of on-sales. Each began with just the 8 or 64 images that the scenario gives it.
Every run but (a) and (b) was valid and kept every promise, and none had a wrong answer.

`outage` is the on-sale with four parents, the etcd leader and the busiest site's planner killed on the ramp, and a site cut off for 5 s.
Two of its 139 automatic scale-outs died with their planners. It settled for 30 s, and the other runs for 8 s or more. The burst
begins with two instances and the whole load, so nearly all is lost until the image is there.

(a) Giving every node its image beforehand outlasted the 110 s that we had allowed for set-up. There was no time to repeat it.

(b) The provider listed one machine's links as silent, and its generator heard of the start 18.5 s late. It sent its backlog at once
and gave up 0.2 s later. The report counts 6,267 requests as broken promises; the 20 groups that it lists all went to that machine. We added seed 205 for it.

## The targets, on the 320

| | 18c427b |
|---|---|
| No broken promise or wrong answer in the on-sale, the burst, or the on-sale with faults | met |
| The on-sale loses under 1% | met |
| The aim of 0.1% | **missed**; on the 40, met in two runs of four |
| At most a twentieth of what `cold` loses | met only by comparison with the first 320's 16.5% |
| The burst reaches capacity within 2.5 times the floor | **missed**: 6.8 and 7.4 s, 3.7 and 4.0 times; d2bdfe9 took 5.9 s |
| and in at most 1.5 times as long as at 100 | **missed**: earlier fleets of 100 took 3.0 to 3.5 s |
| All nodes are members within 30 s | met: 4.8 s at most |
| No planner or etcd member is saturated | met: their machines were at most 75% busy, as a mean over 10 s; etcd took 0.4 of a core |
| The simulator predicts the runs within 25% | met for the median on-sale, the outage and the burst; **missed** on the 40 |

The first 320 took 3.6 and 5.4 s over the burst. Three runs cannot tell whether surge copying slows it; in the simulator it makes no
steady difference. [The journal](real-machines.md#a-second-320) has what we know.

## Loss of power

`power-16` ran for 150 s at a58ccf8, on 16 two-core machines, with a deploy every 6 s and two more machines offering the load. Power was cut,
dropping unsynced writes, to the publishing node, a whole site, one etcd voter, two voters, and then all 16. There followed a partition,
two one-way partitions, pauses of a node and of a site, and five clocks set an hour ahead or back.

**Every promise was kept**, and none of 359,675 requests had a wrong answer. 6.7% were lost; the cut of all power lasted about 8 s. Sixteen
of the 22 deploys were published, and the other six failed with an error when their node had no power. All five scale requests became ready.

## The machines

Virtual machines with 4 GiB for each core. Traffic between them goes through a user-space tunnel on their own cores, which also adds
the delay between sites. Each machine ran its node, its share of the load and the checker. Processors can differ twofold, and speeds
vary between runs, so **only large differences mean anything.** One commit lost 0.12% on one fleet of 100, and about 2% on the next.

| | 40 | 320 |
|---|---|---|
| Sites of 20 | 2 | 16 |
| Cores | 4 on the eight holders, else 2 | 8 and 6 in the two busiest sites, else 4 |
| Round trips between sites, ms | 30 | 10 to 60 |
| Round trip in a site, ms | 0.91 (0.69 to 1.22) | 1.35 (1.09 to 1.89) |
| One connection in a site, Mbit/s | 1,475 (1,007 to 1,850) | 1,289 (789 to 1,713) |
| Eight connections, Mbit/s | 2,578 (2,033 to 3,633) | 2,683 (1,998 to 3,267) |
| CPU to relay a megabyte over those, ms | 5.4 (4.1 to 6.8) | 7.6 (6.0 to 11.2) |
| **Floor** for the burst's 623 MB | 1.93 s | 1.86 s |
| CPU busy in the on-sale's scored 10 s | 43 to 48% | 35 to 40% |
| The provider's meter, CPU: median, most | 12%, 37% | 20%, 34% |
| The provider's meter, memory: median, most | 20%, 26% | 10%, 13% |

The probe's rows give the median and the 10th to 90th percentile, with all machines sending at once. The meter is read outside the
machines and averages half a minute, so it takes in idle time; both readings followed an on-sale.

The 320's site *k* lay in region *k* mod 8. Regions were 10 ms apart for each step between their numbers, up to 60 ms, and the two sites
of a region had no delay added. During the last two bursts, one on each commit, the provider listed some links of three machines as silent.

## The simulator

`forktree fleet floor --costs` wrote `costs-40-c.yaml` and `costs-320-b.yaml` from one probe each, with no editing, and the model was not
changed for these runs. The seeds are the real runs'.

| Fleet and run | Commit | Real, lost | Simulated |
|---|---|---|---|
| 320: on-sale, median | d2bdfe9 | 2.51% | 1.98% |
| | 18c427b | 0.48% | 0.42% |
| outage | 18c427b | 1.19% | 1.25% |
| burst, seed 221 | d2bdfe9 | 52.7%, 5.9 s | 48.0%, 5.6 s |
| | 18c427b | 60.1%, 6.8 s | 50.6%, 6.3 s |
| 40: on-sale, seeds 202 to 205 | d2bdfe9 | 0.89 to 1.68% | 1.22 to 2.58% |
| | a58ccf8 | 0.05 to 0.23% | 0.25 to 0.82% |

On [earlier fleets](performance-first-fleets.md#the-simulator) its small losses were off by about a point either way.

## 800 machines

We asked for them three times, and each time the provider had none to start after a quarter of an hour. The 320 took 11 minutes to start.
Its limit of 2,048 cores would also have left most machines with two. The last request had 6, 4 and 3 cores in the three busiest sites, 4 on
all holders and voters that had fewer, and 2 on the rest. **Simulated** with the first 320's median machine, that lost 0.96% at a58ccf8, and
layouts whose holders had fewer cores lost 2.7 to 4.5%, one seed each. The scenarios are ready: `onsale-800`, `burst-800` and `fleet/outage-800`.
