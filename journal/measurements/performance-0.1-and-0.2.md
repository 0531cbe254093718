# Performance of 0.1, and of 0.2 while it was built

## With standby, as shipped

Idle nodes hold images, so a spike needs no copy. The median (worst) of five seeds; [standby.md](../decisions/standby.md) has every run.

| Scenario | Test bed | Target | Result | |
|---|---|---|---|---|
| `onsale-32` | 32 machines | under 0.001% lost; p99 within 1.5 times `prestarted`'s | 0 (0); 16.5 ms (19.6) against 13.8 | met |
| | | cost at most 1.4; at most 750 MB on an idle node | 1.32 (1.33); 686 MB (688) | met |
| `onsale-16` | one machine, six runs | the same | 0 (0); 10.5 ms (65, on a busy host) against 9.9; cost 1.40 (1.70); 713 MB at most | met, the cost barely |
| `burst-32` | 32 machines | under 0.5% lost | 0 (0) | met |
| `release-32` | 32 machines, three runs | none lost; p99 within 1.5 times that without a release | 0 (0); 17.6 ms (20.1) against 14.5 | met |
| `five-sales-16` | one machine, three runs on a busy host | every function under 0.1% lost | the worst function 12% (21); with pushed stripes, on a quieter one, 6.8% (9.5) | **missed** |
| `onsale-16`, Node.js from an image | the same | under 0.1% lost; cost at most 1.6 | 29 and 35%, and 43% in an invalid run; cost 2.7 to 3.3 | **missed** |
| `onsale-16`, writing each order to PostgreSQL | one machine, six runs | under 0.1% lost | 20% (22), [at its quota](../decisions/scheduler.md#what-it-costs) | **missed** |

## With the image evicted

One or two runs each, on two sets of 32 machines, so trust only large differences. The slower set's floor was 1.85 s. [pulling.md](../decisions/pulling.md) has every run and the causes.

| Scenario | Target | Faster set | Slower set | 0.1, slower set | |
|---|---|---|---|---|---|
| `burst-32` | ready within 1.6 times the floor | 2.14 s; 14% lost | 3.1 and 3.3 s; 22 and 23% | 6.2 s; 32% | **missed**: 1.7 to 1.8 times |
| `calm-32` | the same, and none late | 4.1 s, since mended; none | 3.2 s; none | | **missed** in time |
| `orphans-32` | recovered within 0.5 s of the burst | | 2.8 s against 3.0 | | met |
| `onsale-32` | under 0.05% lost | 0.002% | 2.2 and 3.4% | 0.12 and 2.9% | **missed**, and worse than 0.1 |
| the same, standby off | under 1% | | 9.1% | | **missed** |
| `one-show-32` | half of what `full-only` loses | 6.9% | 11.8% against 21.8% | | **missed**, narrowly |
| `uneven-32` | under 1%, and half of `random` | | 4.0% against 4.3% | | **missed** |

On one machine `one-show-16` loses 4.2% (4.8) against `full-only`'s 17.4% (19.8). There `burst-16` loses 11.2% (12.3) in three runs, where pushing in waves lost 6.1% (8.6),
with the same CPU for each copy. Simulated, `burst-800` loses 9.1% (9.5) and is ready in 1.25 s, against 7.0% and 1.05 s; `faults-800` and `onsale-800` are as they were.

## 0.1, without standby

The rest of this page was measured on 0.1, where a spike began with the image on few nodes. That is now the case only when an image has
been evicted.

Figures are the **median (worst)** of three seeds with real processes, or five simulated, with TLS and verification on. No run in the
tables broke a promise or gave a wrong answer. Invalid runs are listed under [Misses](#misses-and-worse-runs).

Real runs of `onsale-16`, `burst-16` and `orphans-16` are of c3e44c8. The other real runs are of ce34ebd, which differs in
[how many nodes on shared cores may be doors](../decisions/waves.md). Simulations and single benchmarks are of 81c0d2c.

- **Real:** real processes on modelled links, on a 32-vCPU AMD EPYC virtual machine running nothing else, on a host with
  other tenants. All nodes and the load generator share those cores.
- **Simulated:** `forktree sim`, which runs the product's decisions on a modelled fleet.
- **Separate machines** are in [performance-fleet.md](performance-fleet.md). The on-sale lost 0.20 to 0.53% on 320 of them.

## Targets

| Scenario | Test bed | Target | Result | |
|---|---|---|---|---|
| `onsale-16` | real | under 0.1% lost, and under 1/100 of `cold` and `knative` | 0 (0.004%); `cold` 16.1%, `knative` 44% | met |
| | | cost at most 1.5 | 1.44 (1.49) | met |
| `burst-16` | real | capacity and scale-out within 2 s | 1.3 s (1.5) and 1.33 s (1.46) | met |
| | | sooner than `star` and `doubling` | they took 1.8 and 2.43 s; 1.7 and 1.63 s | met |
| | | a tree two deep, and at most 1.5 images into a site | 6 (2) deep; 1.00 | met |
| `onsale-16`, Node.js | real, a 32-vCPU Xeon | under 1% lost | 0.009% (0.012), at a cost of 1.56 | met |
| `orphans-16` | real | capacity at most 0.5 s after `burst-16` | 1.7 s (2.0): 0.3 to 0.5 s after; every orphan rescued | just met |
| `slots-24` | real | under 0.5% lost | 0 (0) | met |
| `chaos-16` | real | under 0.1% lost in the last 5 s | none; over the run 0.084% (0.092) | met |
| `onsale-800` | simulated | under 0.1% lost, no second over 2%, cost at most 1.5 | none lost; cost 1.22 (1.22); `cold` 14.3% (15.5) | met |
| `onsale-4000` | simulated | the same | none lost; cost 1.22 (1.22) | met |
| `burst-800` | simulated | 3,000 instances and capacity within 2 s, and in half of `doubling`'s time | 1.05 s (1.10) and 1.0 s (1.1); `doubling` 5.70 and 5.5 s | met |
| | | at most 1.3 images into a site | 1.00 (1.00) | met |
| `faults-800` | simulated | under 0.3% lost | 0.001% (0.002) | met; **1 run invalid** |
| a request | real, three runs | at most 150 µs of CPU | 153-193 µs at saturation, 187-259 at 1,100 a second | **missed** |
| | | under 0.5 ms added | 0.19-0.26 ms | met |
| a local clone | real, three runs | 200 times sooner than a cold start | 418-467 times; 154-187 with no process waiting | met as shipped |
| an idle node | real, three runs | under 1% of a core and 100 MB | 0.4-0.9%, a voter 1.6-2.0%; 62-93 MB | **missed** on voters |
| `onsale-800` | one run | simulates in under a minute | 34 s | met |
| control traffic | simulated | does not grow with the fleet | level at members and planners; the lead's grows with the sites | **missed** at the lead |

Cost is instance-seconds over the seconds of useful work. Capacity is the time until 99% of requests are good for a
second. An idle node of 0.1 also held 1,086 MB of blank memory for the checkout
([touched-memory.md](../decisions/touched-memory.md)).

![Simulated onsale-800: cold starts lose 16%, forks none](simulated-onsale-800.svg)

## Policies

Simulated cells are seed 1. A dash was not run. The two plots on this page are of an earlier commit.

| Policy | `onsale-16`, real: lost | p99, ms | cost | `onsale-800`, simulated: lost | p99, ms | cost |
|---|---|---|---|---|---|---|
| `forktree` | 0 (0.004%) | 18 (26) | 1.44 | 0 | 24 | 1.22 |
| `cold` | 16.1% (18.3) | 173 (173) | 2.41 | 14.1% | 168 | 1.97 |
| `knative` | 44.3% (44.4) | 174 (175) | 3.07 | 38.6% | 168 | 2.45 |
| `knative-clone` | 5.3% (6.0) | 177 (189) | 1.72 | 0.74% | 170 | 1.48 |
| `prestarted` | 0 (0) | 10 (10) | 1.51 | 0 | 23 | 1.43 |
| `scheduled` | - | | | 0 | 23 | 1.38 |
| `staged` | - | | | 0 | 23 | 1.21 |
| `random` | - | | | 0 | 24 | 1.22 |
| `lazy-only` | - | | | 0 | 25 | 1.22 |
| `full-only` | - | | | 0 | 25 | 1.22 |
| `doubling` | - | | | 0 | 24 | 1.22 |
| `star` | - | | | 0 | 32 | 1.23 |

| Policy | `burst-16`, real: capacity, s | scale-out, s | lost | `burst-800`, simulated: capacity, s | scale-out, s | lost |
|---|---|---|---|---|---|---|
| `forktree` | 1.3 (1.5) | 1.33 (1.46) | 7.5% (9.2) | 1.0 | 1.05 | 7.4% |
| the same at 18c427b, five seeds, quieter host | 1.5 (1.6) | 1.20 (1.40) | 5.2% (5.5) | | | |
| `doubling` | 1.7 (1.8) | 1.63 (1.93) | 6.5% (6.7) | 5.5 | 5.70 | 44.4% |
| `star` | 1.8 (2.2) | 2.43 (2.44) | 7.7% (8.1) | never | 320 of 3,002 | 99.5% |
| `full-only` | 1.4 (1.4) | 1.39 (1.41) | 4.9% (5.4) | 1.0 | 1.05 | 7.3% |
| `lazy-only` | 1.4 (1.6) | 1.08 (1.09) | 5.5% (5.8) | 1.0 | 0.95 | 6.8% |
| `random` | - | | | 1.0 | 1.05 | 7.3% |

![Simulated burst-800: doubling loses 45%, the fork tree 7%](simulated-burst-800.svg)

- **Heat shows no gain over `random`** in these runs, and **choosing the mode shows none over `full-only`**. Both gain
  only in simulated runs of other scenarios: see [prediction.md](../decisions/prediction.md) and [fork-mode.md](../decisions/fork-mode.md).
- The real rivals are best set against the 18c427b row, whose doors they had. The first row is from a noisier host.
- At 16 nodes on one machine, once copies [take turns](../decisions/waves.md), the shape of the tree matters little. It pays off at scale.
- An on-sale's ramp is slow enough for any way of copying. What counts there is forking, and deciding early.

## Against the baseline

The [baseline](baseline.md), c0914b6, ran in turn with c3e44c8 on the same machine. All twelve runs were valid.

| | c0914b6 | c3e44c8 | Gain |
|---|---|---|---|
| `onsale-16` lost | 1.70% (2.06) | 0 (0.004) | all but a few |
| p99 | 181 ms (190) | 18 ms (26) | 10 times |
| cost | 1.92 (1.92) | 1.44 (1.49) | 1.3 times |
| the machine's CPU | 75% (75) | 46% (49) | 1.6 times |
| `burst-16` capacity | 2.2 s (2.3) | 1.3 s (1.5) | 1.7 times |
| scale-out | 1.90 s (2.25) | 1.33 s (1.46) | 1.4 times |
| lost | 15.1% (15.2) | 7.5% (9.2) | 2.0 times |
| cost | 1.98 (2.08) | 1.52 (1.54) | 1.3 times |

That host was busy. On a quieter one, over five seeds, the baseline lost 0.64% (1.40) and 12.5% (14.2), and 18c427b none and 5.2% (5.5).

`cold` shares our scaling decisions, and went from 12.2% lost to 16.1% between the two. Its loss depends mostly on how many
instances it starts by accident before the spike: see [rivals.md](../decisions/rivals.md).

## Other workloads, with real processes

The simulator loses next to nothing on these six of `scenarios/varied`. Sixteen or more nodes that share one machine do worse, and
did far worse before [holders were handed their next request early](../decisions/next-request.md) and copies took turns. The columns are from different
machines of one kind and different seeds, so only large differences count.

| Checkouts lost, %, every valid run | 5811d12 or d43d78f | 5c8ecd2 | ce34ebd |
|---|---|---|---|
| `crowded-24` | 31.8, 28.6, 19.8 | 14.0, 9.5 | **3.1, 3.1, 4.5** |
| `slow-links-16` | 6.1, 5.9, 6.3 | 1.7, 1.5 | **1.1, 1.0, 0.8** |
| `three-functions-16` | 3.5, 7.5, 6.8 | 0 | 0, 0, 0 |
| `few-holders-20` | 4.4, 1.5, 2.4 | 0.005, 0 | 0.005, 0.001, 0.002 |
| `big-heap-12` | 10.8, 2.0, 0.22 | 0.004, 0.01, 0.03 | 0.006, 0.001, 0 |
| `steep-16` | 0.11, 0.34 | 0, 0 | 0, 0, 0 |

## Control traffic

Measured at c3e44c8. Planning messages sent and received by the busiest node in each role, over the on-sale's scored seconds, with one function
and sites of 20. Simulated with the real codec, one run each; TLS and etcd are not counted.

| Nodes | Member, messages/s | kB/s | Site planner, messages/s | kB/s | Lead, messages/s | kB/s |
|---|---|---|---|---|---|---|
| 100 | 83 | 72 | 1,618 | 1,396 | 290 | 219 |
| 800 | 82 | 97 | 1,595 | 1,880 | 1,755 | 1,357 |
| 4,000 | 82 | 98 | 1,593 | 1,896 | 8,460 | 6,727 |

At 800 nodes the lead's codec takes 1.0% of a busy Xeon's core, and at 4,000 4.5%. Its decisions took about 0.5% and 5% at 715f54b.
Sending and receiving cost more: at the simulator's 30 µs a message, 5% and 25% of a core. Bytes grow with the number of functions.

## The simulator against real runs

The target is time to capacity within 20%. The costs were calibrated on the machine that made the real run, just before it.

| Scenario, seeds 1 to 3 | Real, s | Simulated, s | Real lost, % | Simulated | |
|---|---|---|---|---|---|
| `burst-16` | 2.1, 1.4, 1.3 | 2.9, 1.8, 2.1 | 8.5, 5.1, 4.9 | 12.0, 8.5, 8.9 | 29 to 62% over: **missed** |
| `burst-32-one-machine` | invalid, 3.0, 2.4 | 4.3, 3.2, 2.8 | invalid, 9.5, 8.7 | 16.7, 12.7, 10.8 | 7 and 17% over: met |

It is now too gloomy on shared cores. It has no early hand-over of requests. See [simulator.md](../decisions/simulator.md).

Seed 1 of each of the 14 `scenarios/varied`, simulated: nine lost 0.000%, `slow-links-16` 0.006%, `two-waves-800` 0.22%,
`many-sites-160` 17.6% (a burst; capacity in 1.0 s), `stalls-100` 33% (slow links and stalling nodes; capacity in 6.1 s) and
`overload-8` 62% (it offers three times the quota). Cost was over 1.5 in `second-wave-16` (1.51), `slow-links-16` (1.55),
`three-functions-16` (up to 1.80) and `stalls-100` (4.35).

## Misses and worse runs

- Bots on a path of 1 s cost buyers up to 3% of half a minute, nearly all in the first second, where nodes have two to four instances. Floods and a path of 200 ms cost
  under 1%, unless the nodes are starved of CPU: see [fair-admission.md](../decisions/fair-admission.md#results).
- On 320 real machines the burst took 7 s: see [real-machines.md](real-machines.md#a-second-320). Simulated on their costs it could stall
  for good, which is [mended](../decisions/swamped-holders.md).
- One real `burst-32-one-machine` was invalid, as the first on a stalling host. It lost 30%.
- `orphans-16` loses 10.8% (12.4). Turns cost it about a point. In one run of three its scale-out took 4.1 s, and its p99.9 was 2.9 s.
- `faults-800` seed 1 is invalid: there is no etcd leader to kill when that fault fires.
- Real costs are over 1.5 in `chaos-16` (1.56), `crowded-24` (1.58), `few-holders-20` (1.52) and `three-functions-16` (1.81).
- All 10,000 random fault schedules pass, and 3,333 more on shared cores.
- The further aim of twice the floor, 0.92 s, is missed in both bursts. On one machine the copies are bound by CPU.
- At 5c8ecd2 ten real runs were invalid and lost up to 95%, on a host that held the cores back for minutes. At 3b982a2 five were.
- At low rates a request's CPU goes on waking sleeping cores. An idle voter's goes on relaying etcd's heartbeats.

Earlier commits on the same kind of machine, every run:

| Commit | `onsale-16` lost, % | `slots-24` lost, % |
|---|---|---|
| f65e3e8, all invalid (the generator starved) | 97, 0.59, 1.5; `cold` 13.0, 11.6, 11.8 | |
| ee70142 | 5.8, 0.81, 0.89 | |
| e6ab353 | 2.0, 0.036, 4.5, 1.9, 0.02 | 6.9, 1.8, 1.2, 15.9, 7.0, 7.1 |
| 164a8f9 | 0, 0.001, 0, at costs of 1.64, 1.68, 1.54 | 0.18, 0.02, 2.3 |

Cost goes over 1.5 when the 32 shared vCPUs are busy, because a 3 ms request then holds its instance for 3.5 to 4 ms.

## Remaking it

```
make build
for s in 1 2 3 4 5; do
  for c in onsale-16 burst-16 orphans-16 slots-24 chaos-16; do
    bin/forktree bench scenarios/$c.yaml --seed $s --out out/$c-$s   # 25 s each, chaos-16 60 s
  done
  for c in onsale-800 burst-800 faults-800 onsale-4000; do
    bin/forktree sim scenarios/$c.yaml --seed $s --out out/$c-$s     # onsale-4000 takes 4 min
  done
done
bin/forktree sim scenarios/burst-32-one-machine.yaml --costs one-machine
go test ./internal/lab/sim -run Schedules -seeds 10000
go test ./internal/lab/sim -run none -bench ControlTraffic -benchtime 1x
go test ./test/cost -bench . -benchtime 1x
```

Add `--policy NAME` for a rival. Each `report.html` has its run's plots.

## The summary in the README of 0.2.0

A checkout is lost if it has no correct answer within 250 ms. In brackets is the worst of three real runs, or five simulated.

**The on-sale is absorbed with Go functions, and not yet with ordinary servers.** With 16 nodes on one quiet 32-core machine, it lost nothing with the Go checkout,
but 31% (48%) with the one in Node.js and 54% (71%) with the one in Java. [Those runs](cost-of-fixes.md) are the latest: Go's is of the last code but for three small fixes, and the servers' are from before the last fixes. All figures below are older, and of Go functions.

As shipped, idle nodes hold the image. On 32 rented machines the on-sale and the burst then **lost nothing** in five runs each, with a p99 of
about 17 and 22 ms. Five functions that go on sale together, with room for one image a node, still lose 12% for the worst of them on a busy machine (21% in the worst run), and a checkout
that also writes to PostgreSQL loses 20% on one machine, at the same quota.

The table is of 0.1, which had to copy the image during the spike, as happens now if it has been evicted. That case
[is now mixed](#with-the-image-evicted): on separate machines a burst is met sooner, and lazy forks save nearly half of the loss when buyers want one show, but an on-sale on slow machines loses more.

| Test bed | Load | forktree | Cold starts |
|---|---|---|---|
| 16 real nodes on one 32-core machine, modelled links | 800 to 18,000 requests/s in 3 s | **0 lost** (0.004%) | 16.1% (18.3%) |
| the same | 16,000 requests/s at once, from two holders | capacity in 1.3 s (1.5 s) | |
| 800 nodes, simulated | 40,000 to 900,000 requests/s in 3 s | **0 lost** (0) | 14.3% (15.5%) |
| the same | 3,000 instances from two holders | ready in 1.05 s (1.10 s) | |
| 320 rented machines, 4 to 8 cores | 16,000 to 360,000 requests/s in 3 s | **0.20% to 0.53% lost** | 16.5%, on another 320, in [a flawed run](performance-first-fleets.md#every-run) |
| the same | 312,000 requests/s at once, from two holders | capacity in 6.8 and 7.4 s, a miss | |
| 40 rented machines, most with 2 cores | 2,000 to 45,000 requests/s in 3 s | **0.05% to 0.23% lost** | 21.8%, on another 40 |
| 100 rented machines, 4 to 6 cores, earlier commits | 5,000 to 112,500 requests/s in 3 s | **0.09% to 1.93% lost**, on two fleets | 17.5% and 18.5% |

Slow machines show the limit of the idea: where a copy took over 2 s, an earlier 40 lost 3.3% to 4.3%. Cold starts
are given their images free. It has not run on more than 320 machines: we asked for 800 three times, and could not get them.
The simulator's small losses are off by about a point either way.
This page and
[performance-fleet.md](performance-fleet.md) have every policy, the worse runs and the misses. All were measured before [the latest fixes](cost-of-fixes.md).
