# Earlier fleets

These runs on rented machines are kept for the record, the newest first. [performance-fleet.md](performance-fleet.md) has the present
figures, and describes the machines.

## Before surge copying

**The machines that one is given mattered more than these changes did:** one commit and scenario lost 0.12% on one fleet of 100, and about 2% on the next.

Three more fleets, laid out like the 40 and the 100 [below](#the-machines). Two commits took turns on the same machines, with one seed
for each pair. All 33 runs were valid and kept every promise. Their reports are `SCENARIO-COMMIT-SEED.json` in [reports/fleet/](reports/fleet/).

- 5811d12 came before [the early hand-over of the next request](../decisions/next-request.md), bulk streams that give way, and small pages.
- a8c164c has all of those, and a lazy scout. 5c8ecd2 no longer has the scout, and ran on 40 machines only.
- a36450d is the commit that had lost 0.12% on the second 100.

| Fleet and run | Commit | Seeds | Lost, % | p99, ms | Cost |
|---|---|---|---|---|---|
| Third 100: on-sale | 5811d12 | 111, 112, 113 | 2.45, 2.50, 1.57 | 178 to 187 | 1.41 to 1.46 |
| | a8c164c | 111, 112, 113, 114, 115 | 1.93, 0.85, 1.28, 1.29, 1.14 | 180 to 186 | 1.35 to 1.37 |
| | a36450d | 114, 115 | 1.75, 2.21 | 178 to 185 | 1.44 |
| `cold` | a8c164c | 111 | 18.5 | 178 | 2.07 |
| burst | 5811d12 | 121, 122 | 32.4, 31.0 | 195 to 205 | 1.43 to 1.44 |
| | a8c164c | 121, 122 | 29.4, 27.7 | 207 to 209 | 1.38 to 1.41 |
| outage | a8c164c | 31 | 3.60 | 195 | 1.29 |
| Second 40: on-sale | 5811d12 | 101, 102, 103, 104 | 1.35, 0.91, 1.03, 0.55 | 190 to 213 | 1.35 to 1.36 |
| | a8c164c | 101, 102, 103, 104 | 0.41, 0.19, 0.30, 0.25 | 117 to 162 | 1.27 to 1.29 |
| `cold` | a8c164c | 101 | 21.8 | 172 | 2.11 |
| Third 40: on-sale | a8c164c | 105, 106, 107, 108 | 0.24, 0.25, 0.10, 0.16 | 72 to 108 | 1.26 to 1.29 |
| | 5c8ecd2 | 105, 106, 107, 108 | 0.15, 0.07, 0.10, 0.12 | 68 to 135 | 1.31 to 1.33 |

a8c164c lost less than the older commit in all eleven pairs. We did not measure the changes one by one. Dropping the scout cost no checkouts.

**The third 100 missed the 1% target, and that of a twentieth of `cold`, in four runs of five.** Its machines were slower than the
second 100's: eight connections carried 2,516 Mbit/s against 3,467, at 7.7 ms of CPU a megabyte against 5.6. The burst reached capacity
in 3.5 and 3.4 s (3.6 s twice before), 1.8 times the floor of 1.98 s. In the outage one of 36 automatic scale-outs failed; we did not find out why.

The second 40 were a little faster than the first (2,865 Mbit/s, at 4.8 ms), which had lost 3.3 to 4.3% at a still older commit. The third 40 were not probed.
The provider's meter gave, as median and most, 21% and 35% CPU and 10% and 13% memory on the 100; 10% and 28%, 19% and 25% on the
second 40; and 20% and 27%, 19% and 25% on the third. Each reading followed an on-sale.

The simulator has no early hand-over, and here it was too gloomy. With `costs-100-b.yaml` and `costs-40-b.yaml` it gave 2.0 to 2.3% and
0.5 to 0.8% for a8c164c's first three seeds.

## The first 40, the second 100 and the first 320

### The targets

| | 100 machines, to 112,500 requests/s | 320 machines, to 360,000 requests/s |
|---|---|---|
| No broken promise or wrong answer in the on-sale, the burst, or the on-sale with faults | met | met; see (a) for `cold` |
| The on-sale loses under 1% | met: 0.09, 0.12, 0.33% | met: 0.37, 0.78% (0.90, 0.94% one commit earlier) |
| The aim of 0.1% | **missed** in two of three | **missed** |
| At most a twentieth of what `cold` loses | met: `cold` lost 17.5% | met: 16.5%; missed one commit earlier |
| The burst reaches capacity within 2.5 times the floor | met: 3.0 s twice, 2.1 times | met in its one run: 3.6 s, 2.2 times (5.4 s one commit earlier) |
| and in at most 1.5 times as long as at 100 | | 1.2 times, at 320 and not at 800 |
| All nodes are members within 30 s | met: 2.6 s at most | met: 3.6 s at most |
| No planner or etcd member is saturated | met: their machines were at most 50% busy | met: at most 67%; etcd took 0.4 of a core |
| The simulator predicts the runs within 25% | **missed** for the on-sale and the outage | **missed** for those and for one burst |

What is lost goes between 1.5 and 2.5 s into the ramp. The starting holders are full after 1.25 s, and a copy takes 1.5 to 2.5 s
on machines that serve meanwhile. The busy shares are means over the scored 10 s; single machines reach 97% while they relay.

### The machines

| | 40 | 100 | 320 |
|---|---|---|---|
| Sites of 20 | 2 | 5 | 16 |
| Cores | 4 on the eight holders, else 2 | 6 in the busiest site, else 4 | 8 and 6 in the two busiest, else 4 |
| Round trips between sites, ms | 30 | 10 to 60 | 10 to 60 |
| Round trip in a site, ms | 0.85 (0.73 to 1.16) | 1.01 (0.78 to 1.22) | 1.11 (0.92 to 1.35) |
| One connection in a site, Mbit/s | 1,398 (736 to 1,890) | 1,118 (737 to 2,114) | 1,531 (1,162 to 1,919) |
| Eight connections, Mbit/s | 2,545 (2,124 to 3,416) | 3,467 (2,740 to 4,678) | 3,058 (2,335 to 3,799) |
| CPU to relay a megabyte over those, ms | 5.2 (4.0 to 6.5) | 5.6 (4.3 to 7.0) | 6.1 (5.1 to 8.1) |
| Filling fresh memory, MB/s | 461 (364 to 732) | 370 (301 to 410) | 377 (280 to 539) |
| Filling touched memory, MB/s | 2,351 (1,859 to 2,829) | 2,572 (1,275 to 2,920) | 2,235 (1,742 to 2,611) |
| **Floor**: on-sale (446 MB), burst (623 MB) | 1.4 s, 2.0 s | 1.0 s, 1.44 s | 1.2 s, 1.63 s |
| The provider's meter, CPU: median, most | | 16%, 30% | 19%, 46% |
| The provider's meter, memory: median, most | | 8%, 11% | 9%, 12% |

The probe's rows give the median and the 10th to 90th percentile, with all machines sending at once. The links set the floors. The
meter is read outside the machines and averages half a minute, so it takes in idle time; both readings followed a burst.

The provider offers eight regions. The 320 machines' site *k* lay in region *k* mod 8. Regions were 10 ms apart for each step
between their numbers, up to 60 ms, and the two sites of a region had no delay added. At this size the provider also delays the first
packet to a machine that has not been spoken to for half a minute. The 100 machines' sites each had a region.

### Every run

The reports are in [reports/fleet/](reports/fleet/), under the names in the first column. `outage` is the on-sale with the busiest
parents, the etcd leader and the busiest site's planner killed on the ramp, and a site cut off for 5 s. Those runs settled for the full
30 s. The others gave each request 4 to 8 s.

| Run | Commit | Lost | Capacity | p50 / p99, ms | Cost | CPU |
|---|---|---|---|---|---|---|
| onsale-320-a | 4f397f7 | 0.90% | 2.4 s | 6 / 171 | 1.38 | 31% |
| onsale-320-b | 4f397f7 | 0.94% | 2.3 s | 6 / 169 | 1.37 | 29% |
| onsale-320-c | 10f6f0a | 0.78% | 2.2 s | 6 / 165 | 1.36 | 29% |
| onsale-320-d | 10f6f0a | 0.37% | 2.0 s | 6 / 155 | 1.35 | 28% |
| onsale-320-cold (a) | 4f397f7 | 16.5% | 4.5 s | 7 / 172 | 2.02 | 20% |
| burst-320-a | 4f397f7 | 45.4% | 5.4 s | 6 / 208 | 1.41 | 32% |
| burst-320-b | 10f6f0a | 29.2% | 3.6 s | 5 / 187 | 1.33 | 29% |
| outage-320 | 4f397f7 | 2.22% | 2.7 s | 8 / 185 | 1.33 | 32% |
| onsale-100-c | e8dbf58 | 0.33% | 0 s | 5 / 164 | 1.35 | 25% |
| onsale-100-d | e8dbf58 | 0.09% | 0 s | 5 / 151 | 1.33 | 24% |
| onsale-100-e | a36450d | 0.12% | 0 s | 6 / 148 | 1.35 | 26% |
| onsale-100-cold-c | a36450d | 17.5% | 4.5 s | 6 / 173 | 2.05 | 16% |
| burst-100-c | e8dbf58 | 22.1% | 3.0 s | 5 / 202 | 1.42 | 27% |
| burst-100-d | a36450d | 22.1% | 3.0 s | 5 / 204 | 1.42 | 28% |
| outage-100-b | a36450d | 1.65% | 2.5 s | 6 / 173 | 1.32 | 25% |

The bursts asked for 377 instances, which took 3.6 and 3.4 s, and for 1,202, which took 5.5 and 3.7 s. They begin with two
instances and the whole load, so all is lost until the image is there. `onsale-100-e` has another seed.

(a) This run's report shows 724 unanswered requests, all on one machine. Its node could not read the catalog for about 17 s, we do not
know why, so its generator heard of the start 11 s late. It then sent its backlog at once, and gave up 0.1 s later on what was
overdue. Such a run is now invalid. That machine had 0.14% of the traffic, so we still quote the loss.

`onsale-100-cold-c` came before a fix (dc5cc7c) that took up to 1.1 points off `cold`'s loss in the simulator.

The 40 machines' runs are in [the journal](../decisions/small-machines.md).

### The simulator

`forktree fleet floor --costs` wrote each fleet's `costs-N.yaml` in [reports/fleet/](reports/fleet/) from its probes, with no
editing. Figures are the share lost and the time to capacity: the median of three seeds, with the planner of the real run.
*Blind* is the prediction made before the run was used to correct the model; the 40 machines were used throughout.

| Fleet | Run | Real | Blind | Now | Now within 25% |
|---|---|---|---|---|---|
| 320 | `cold` | 16.5%, 4.5 s | 16.8%, 4.5 s | 16.8%, 4.5 s | yes |
| | burst | 45.4%, 5.4 s | 54.6%, 6.5 s | 37.7%, 5.1 s | yes |
| | burst, stripes from different parents | 29.2%, 3.6 s | 53.9%, 6.3 s | 37.3%, 4.1 s | **no**, 28% high |
| | outage | 2.2%, 2.7 s | 1.3%, 2.7 s | 1.1%, 2.2 s | **no** |
| | on-sale | 0.90 and 0.94% | 0.22% | 0.10% | **no** |
| | on-sale, stripes from different parents | 0.37 and 0.78% | 0.09% | 0.11% | **no** |
| 100 (second) | `cold` | 17.5%, 4.5 s | 18.3%, 4.4 s | 17.3%, 4.5 s | yes |
| | burst | 22.1%, 3.0 s, twice | 20.2%, 2.6 s | 20.7%, 2.6 s | yes |
| | outage | 1.65%, 2.5 s | 0.66%, 1.8 s | 1.0%, 1.8 s | **no** |
| | on-sale | 0.09, 0.12 and 0.33% | 0.02% | 0.01% | **no** |
| 40 | on-sale | 3.3, 3.7 and 4.3%; 3.4 s | | 3.4%, 2.8 s | yes |
| | on-sale, older planner | 10.3 to 15.8%, median 13.3% | | 9.7% | **no**, 27% low |
| | `cold`, older planner | 13.0%, 4.3 s | | 20.7%, 4.4 s | **no** |

**Where little is lost it is too hopeful, by up to 1.2 points.** Such losses come from queues that just reach the deadline, and
machines a tenth slower turned its 0.22% at 320 into 0.78%. Take a simulated loss under 1% to mean only "under about 2%".
The first 100 and the 16 were probed before the probe measured processors, so they cannot be predicted in this way.
[The journal](../decisions/simulator.md#rented-machines) has the corrections and the wrong guesses.

## The first 16 and 100

These came before [the changes for small machines](../decisions/small-machines.md). The floors here were taken from one
connection, and so are too high: the product uses eight.

### Their machines

Speeds vary between runs: one binary and policy lost 0.19%, and
3.9% a quarter of an hour later. **Only large differences mean anything.**

| | 16 machines | 100 machines |
|---|---|---|
| Sites | 4 of 4 | 5 of 20 |
| Cores | 2 | 4 on each site's first four, which start with the image; 2 on the other 80 |
| Round trips from s0, ms | 20, 40, 60 | 20, 40, 60, 30 |
| from s1; s2; s3 | 30, 50; 10 | 30, 50, 40; 10, 30; 40 |
| Round trip in a site, ms | 0.52 (0.40 to 0.61) | 1.34 (0.79 to 2.36) |
| One connection in a site, Mbit/s | 1,750 (612 to 2,230) | 695 (440 to 1,841) |
| One connection to the next site, Mbit/s | 722 (327 to 1,581) | 528 (377 to 1,495) |
| CPU to relay a megabyte, ms | 4.6 (3.5 to 5.5) | 8.2 (4.2 to 20.4) |
| Filling fresh memory, MB/s | 470 (404 to 504) | 390 (272 to 618) |
| Filling touched memory, MB/s | 3,100 (2,945 to 3,307) | 1,969 (1,446 to 3,138) |
| **Floor**, on-sale (446 MB on the wire) | 2.0 s | 5.1 s |
| **Floor**, burst (623 MB) | 2.85 s | 7.2 s |
| The provider's meter, CPU: median, most | 28%, 54% | 29%, 87% |
| The provider's meter, memory: median, most | 15%, 48% | 18%, 27% |

The probe's rows give the median and the 10th to 90th percentile, from one probe with all machines sending at once. The link sets
both floors. The meter is read outside the machines and averages half a minute, so it takes in idle time; these readings followed
`power-16` and `staged`. The tables below have the CPU inside the scored window.

### Their runs

The reports are in [reports/fleet/](reports/fleet/), under the names in the first column. Every run was valid, and none had a
wrong answer. `outage` is the on-sale with the busiest parents, the etcd leader and the busiest site's planner killed on the ramp,
and a site cut off for 5 s. Capacity is "never" if no ten steps in a row were 99% good before the load ended.

#### 100 machines

| Run | Commit | Lost | Capacity | p50 / p99, ms | Cost | CPU |
|---|---|---|---|---|---|---|
| onsale-100-a | c1b7bd7 | 38.7% | never | 144 / 833 | 2.10 | 74% |
| onsale-100-cold-a | c1b7bd7 | 40.1% | never | 133 / 326 | 2.81 | 64% |
| burst-100-a | c1b7bd7 | 68.7% | 8.4 s | 65 / 404 | 2.00 | 67% |
| **onsale-100-b** | 503f5ec | **19.7%** | 6.5 s | 66 / 430 | 1.67 | 68% |
| onsale-100-cold-b | 06e915f | 19.8% | never | 81 / 216 | 2.14 | 50% |
| onsale-100-staged | 06e915f | 2.9% | 0 s, then lost again | 69 / 224 | 1.57 | 52% |
| **burst-100-b** | 503f5ec | 70.2% | **8.5 s** | 19 / 265 | 2.00 | 65% |
| **outage-100** | 06e915f | 30.5% | never | 102 / 496 | 1.73 | 69% |
| onsale-half-100-a | 503f5ec | 7.2% | 6.9 s | 9 / 429 | 2.10 | 52% |
| onsale-half-100-b | 06e915f | 9.7% | never | 8 / 475 | 2.48 | 56% |
| onsale-half-100-full-only | 06e915f | 6.8% | never | 8 / 439 | 1.91 | 54% |
| onsale-half-100-cold | 06e915f | 18.3% | 4.4 s | 4 / 210 | 4.06 | 33% |

The first three came before a [fix to routing](real-machines.md). The burst's request for 377 instances was ready after
7.6 and 7.7 s. In the outage the five dead nodes stranded 32 of the 500 rights, and the rest could not carry the peak.

#### 16 machines

| Run | Commit | Lost | Capacity | p50 / p99, ms | Cost | CPU | Violations |
|---|---|---|---|---|---|---|---|
| onsale-16-a | 0333d9f | 2.8% | 3.1 s | 4 / 170 | 1.72 | 37% | |
| onsale-16-b | 7a79ea1 | 2.8% | 2.6 s | 4 / 271 | 1.74 | 42% | 1 (a) |
| onsale-16-c | ae59ad2 | 4.2% | 2.7 s | 4 / 259 | 1.69 | 44% | |
| onsale-16-full-only-a | da0fab9 | 0.19% | 2.6 s | 4 / 149 | 1.40 | 34% | |
| onsale-16-full-only-b | da0fab9 | 3.9% | 3.3 s | 4 / 217 | 1.53 | 45% | |
| onsale-16-full-only-c | ae59ad2 | 2.9% | 3.4 s | 4 / 210 | 1.43 | 43% | |
| onsale-16-cold | 0333d9f | 18.4% | 4.3 s | 4 / 213 | 2.47 | 27% | |
| burst-16 | 0333d9f | 22.1% | 3.9 s | 4 / 213 | 1.70 | 40% | |
| outage-16-a | 7a79ea1 | 7.0% | 3.1 s | 6 / 308 | 1.65 | 44% | 99 (b) |
| outage-16-b | ae59ad2 | 12.6% | 7.9 s | 64 / 461 | 1.55 | 49% | |
| power-16-a | da0fab9 | 7.5% | | 5 / 287 | | | 3 (b) |
| power-16-b | 9c73628 | 7.2% | | 5 / 191 | | | |
| power-16-c, on a fresh set of machines | 09a15e2 | 6.3% | | 5 / 201 | | | |

(a) One request had no answer after 3 s, which was all the patience that this run gave its clients; a scenario allows 30 s. That is
within the [promised bound](../../docs/promises.md#3-every-accepted-invocation-gets-exactly-one-response-or-an-explicit-error), here over 11 s, but we do not know what held it. Later runs that waited 8 s or more had no such case.
(b) The checker compared different machines' clocks. It now measures them; the journal has the details.

`power-16` ran for 150 s, with a deploy every 6 s and a seventeenth machine offering the load. Power was cut, dropping unsynced
writes, to the publishing node, a whole site, one etcd voter, two voters, and then all 16 machines. There followed a partition, two
one-way partitions, pauses of a node and of a site, and five clocks set an hour ahead or back. Most of the loss is the nine seconds
in which the fleet was off or starting; it served again within 3 s of the last machine's restart. In the second run one node's
deploys hung from then on, while sales continued. A bug with that symptom was then fixed. In the third run 18 of the 22 deploys
were published, and the other four failed with an error when their node had no power.

#### An unmodified server

On four two-core machines in one site, `examples/checkout-node` (Node.js, 640 MB) was cloned to another machine with CRIU, once
in each mode, at 09a15e2. A request for four instances was ready after 1.3 s with a lazy fork and 1.6 s with a full one, and every
instance that answered gave the same checksum of its heap. There was no load.
