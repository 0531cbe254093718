# The simulator

One machine holds about 32 real nodes, and the design is for 800 to 4,000. `forktree sim` plays the same scenarios on a
modelled fleet and writes the same report. All figures are from one 32-core VM, shared with other work.

## What is real and what is modelled

Every decision is the product's code: the agent, [the node's and the pool's rules](node-rules.md), `route.Router` and
`source.Machine`. What carries decisions out uses goroutines, sockets and clocks, so `internal/lab/sim` has a model of
each part, in a file that names the package it mirrors. **A change to the logic of a drain, `mesh`,
`depot` or `link` must be repeated there.** Nothing enforces that but the comparison below.

- **Requests** are simulated one by one, since queues, spill and refusals are where sales are lost.
- **Images** are fluid. Every 2 ms the streams share links and cores max-min fairly, within their TCP windows, and a
  child gets no more of a stripe than its parent has. One event for each chunk would be 8 million for a burst of 800.
- **A page fault** picks a place in the image. If that has not arrived it costs a trip up the chain of lazy links.
- **The ledger** commits while its leader has a quorum, and takes 1.5 s to replace a leader.

Left out: packet loss, disks' speed and damage short of losing a copy, etcd's own recovery, rebirth, the popularity of
keys, streams, and the bytes of a publish, which is only a delay. So "published twice" is not checked here.

`onsale-800` (7.7 million requests) takes 22 s, and `onsale-4000` (38.5 million) took 3 min 53 s, on one core. The
profile is flat and looks like cache misses. Reusing finished requests took the first from 26 s.
[A large shop](simulated-shop.md) needed more, and brought a charge for planning.

## Costs

`sim.Costs` holds all that is assumed. Each run writes them to `costs.yaml`, and `--costs FILE` replaces any of them,
the links included.

| Costs | Value | From |
|---|---|---|
| CPU for a request | 161 µs gateway, 325 instance and hand-over, 62 generator | `calibrate/requests.yaml`. It gave 422 for the instance, which is scaled by [0.77](go-jumps.md#the-simulator) |
| CPU for a copy | 2.06 s for the 90% random image | `calibrate/images.yaml`, split as the profile in chunks.md |
| Sizes | 664 MB; 446 or 623 on the wire | chunks.md |
| Fork | 4 ms, and 7 for each blank process | `BenchmarkFirstAnswer` |
| Hand-over | 226 µs | `BenchmarkRequests` |
| Fault | 0.26 ms, and 1.3 more at a full link | `BenchmarkFaultDuringBulk`, link-model.md |
| Handshake | 0.5 ms at each end | `BenchmarkHandshake` |
| Wait for a busy core | 1.2 ms | `BenchmarkCrowdedWake`, four busy threads a core |
| A new clone's nth request | 1.1 ms / √n more | `BenchmarkFirstRequests`: 1,124 µs for the first, 292 to the 30th, 77 to the 300th |
| Forwarding, notes, message sizes, hot chunks, exit, ledger, restart, publish, 8 cores a node | | estimates |

To calibrate again and compare with a real run (about two minutes, on a quiet machine):

    T=internal/lab/sim/testdata/calibrate
    forktree bench $T/images.yaml --out out/images
    forktree bench $T/requests.yaml --policy prestarted --out out/requests
    forktree lab costs out/images/report.json out/requests/report.json > out/costs.yaml
    forktree bench scenarios/burst-16.yaml --out out/real
    forktree sim scenarios/burst-16.yaml --costs out/costs.yaml --like out/real/report.json

Calibration takes CPU seconds from its two runs, and no elapsed time. `--like` makes the nodes share this machine's
cores, less what other work took from the real run on average. Copy the new figures to `FleetCosts`.

## Against real runs

These are all the pairs run since the model of a busy machine was settled, each with costs calibrated on its own build.

| Scenario, seed | Cores taken by other work | Time to capacity, real / simulated | Last image whole | Scale request | Lost |
|---|---|---|---|---|---|
| `burst-16`, 3 | 1.8 | 1.3 / 1.3 s | 1.32 / 1.48 s | 1.34 / 1.56 s | 9.8 / 9.5% |
| `burst-32`, 3 | 0 | 2.9 / 3.0 | 2.93 / 3.05 | 1.75 / 0.38 | 23 / 18 |
| `burst-16`, 4 | 6.7 | 1.3 / 1.9 | 1.43 / 1.96 | 1.52 / 1.91 | 10 / 12 |
| `burst-32`, 4 | 10.2 | 5.0 / 5.8 | 5.03 / 5.75 | 3.52 / 0.43 | 44 / 33 |
| `burst-16`, 5 | 10.0 | 2.4 / 1.9 | 2.20 / 2.01 | 2.23 / 2.05 | 18 / 13 |
| `burst-32`, 5 | 8.9 | 5.2 / 4.2 | 5.24 / 4.33 | 3.12 / 0.40 | 45 / 24 |
| `burst-16`, 6 | 10.2 | 2.3 / 1.9 | 2.19 / 2.05 | 2.23 / 2.16 | 18 / 13 |

On a quiet machine the time to capacity is within 4%, but that is two runs. Beside other work it is from 21% under to
46% over; the model takes that work to be even in time, which it was not.

**Lazy clones on saturated cores are too good in the model.** In `burst-32` they make the scale request end in 0.4 s,
against 1.8 s or more, and losses come out low. Do not trust those two figures where cores are the bottleneck. Earlier
runs of `star` and `doubling`, beside 7-12 cores of other work, also reached capacity 12-29% sooner in the model.

A wrong guess: at first a busy core cost a job one wait of 0.5 ms, and `burst-16` came out at 1.6 s against 2.5. Real
instances slow down as well, because a request wakes five threads and a fault four. Charging the measured wait for each
wake-up gave 1.7 s. The rest was the copy, which costs over 2 CPU seconds between processes, not the 1.5 of the
benchmark that has all nodes in one.

## Rented machines

With one kind of machine, and costs written by hand, the simulator was 33 to 43% off on three of seven runs on 100 rented
machines. We compared each node's samples, not the losses, and found these faults in the model. The predictions are in
[performance-first-fleets.md](../measurements/performance-first-fleets.md#the-simulator).

| What the nodes showed | The model now |
|---|---|
| In one site, at one load, nodes were 42 to 93% busy | cores, speed, link and tunnel for each machine, from its probe |
| One connection got 500 or 1,500 Mbit/s, seemingly at random, and we had taken the median of 695 for the link. A node fetched an image at 1,800; on 40 machines eight connections carried 2,545 where one carried 1,398 | the link is what eight carry, and the tunnel takes CPU for each message and megabyte |
| On two cores that were 55, 65, 75, 85 and 95% busy, a request held its instance 0.3, 0.7, 2.0, 4.1 and 9.7 ms longer | every wake-up waits, by a formula for queues with several servers and the 1.2 ms measured before. It gives 0.5, 0.9, 1.8, 4.0 and 7.0 ms |
| Twice the work did not take twice the CPU | half of a small job's CPU goes on rousing an idle core (`wake_share`) |
| The busiest site got its images nearly as fast as the others | streams keep a quarter of the cores, where they had a tenth |
| Copies were a fifth to two fifths slower than simulated while requests were being forwarded | messages use up a tunnel's rate, as they do its CPU |
| At 320 the burst lost 29%, and the model 54%: refused requests crowded the publishers' streams off their links | streams keep half of a tunnel, and a message costs it what it costs a busy core. The second alone gave 51%, both 37% |
| A copy took 1.3 s if at most two stripes came from any one parent, 1.8 s with five and 2.3 s with seven | a bound on what one machine sends to one other, and a step in the probe for it. It then gave 1.81 s for a copy at 320, blind, against 1.80 |
| No lazy clone starts while faults are slow | the same rule, which had never been mirrored |
| The outage killed one of the busiest site's holders as a parent, and one voter. The simulator killed three, and often two voters | `fleet_run` places voters and picks victims as `forktree fleet` does; this alone took the outage from 43% to 33%, against 30.5% |

`forktree fleet floor --costs` writes all this from the probes. Four constants were chosen with runs in view: the half of a tunnel, tried once, `wake_share`
from the curve of CPU against work, the streams' quarter from the count of late answers (a tenth gave 15,000 to 21,000, a half
83,000 to 105,000, and the run had 41,000), and 3 ms for a host's stall, which is a guess; 10 ms gave much the same.

The CPU for a request and for a megabyte (`fleet/costs.go`) was regressed from three runs on 40 machines. A machine's speed is the
geometric mean of its hashing and its filling of memory. That predicted a node's CPU within -25 to +35% for nine nodes in ten,
against -30 to +55% with no speed. We expected the cost of a call over loopback to do best, as a request is mostly wake-ups; it
gave -35 to +64%.

What missed:

- **Late answers.** The model has a fifth to a half of the real number. Parents that seemed frozen were replaced after 206 to
  212 ms, which is TCP's least wait to send again, so we let standing queues drop messages. Dropping 0.5 to 2% gave just the real
  counts. Then the probe found no such wait in 40,990 calls, and a shorter wait in the kernel gained nothing. It was a good fit and
  a wrong guess (6dc0d22, since removed). Real queues vary from moment to moment, and the model's do not.
- **Small losses.** While images moved in the on-sales at 100 and 320, the receiving nodes took 22 to 26% more CPU than the model
  gives, but 29% less in the burst at 100; at other times the model was within 16%. No one cost mends both. A tenth off every
  speed would have matched the on-sale at 320, but that is fitting to the loss, so we left it.
- **`cold` on the older planner.** A site whose instances were nearly full at the start tipped into starting all its rights early,
  by accident. More sites tipped in real runs than in simulated ones. Slow first requests and hosts' stalls did not close the
  gap. The planner no longer does this, and `cold` is now predicted within 5%.
- **The first 100 machines** have only the old probe. With each machine's speed taken from its CPU in one run, the model gives the
  fleet's CPU within 6 points in all eight runs, but it is still too gloomy where cores are full: 27% lost against 19.7% for the
  on-sale, 83 against 70 for the burst, 35 against 30.5 for the outage and 25 against 19.8 for `cold`. At half the load it gives
  2.8% against 7.2 and 9.7%, for want of late answers. This was before the last correction to tunnels.

At the default costs the on-sales still lose nothing. The bursts lose a little more, as new clones are slow at first: medians of
three seeds went from 2.06 to 2.21% for `burst-16`, 2.93 to 3.13% for `orphans-16` and 7.23 to 7.44% for `burst-800`. The table of
runs on one machine, above, is from before these changes.

## Beside the runs at full size

With the probes' costs, the simulator of c03f4e22 lost nothing of `full/sale-800`, where 200 machines lost 0.62%. It knew neither how
busy the cores were, nor that the hosts withheld 11% of them, unevenly. That run's files were not kept, so we rebuilt its machines
from its published figures: two cores for each node, of which 45 machines lost from 20% up, 33% on average, and the others under 9%.
The shape of that tail is our guess. The real cores worked for 52% of the time that they had. Each cell is one run of that simulator.

| Speed | Withheld | Cores busy | `sale-800`: lost; typical; slowest 1% | `site-lost-800` |
|---|---|---|---|---|
| The real runs | | 52% | 0.62%; 7.5; 175 ms | 10.4%; 51; 509 ms |
| 0.8 | unevenly | 38% | 0.0003%; 3.9; 20 ms | |
| 0.58 | evenly | 49% | 0.006%; 4.5; 71 ms | |
| **0.58** | **unevenly** | **51%** | **0.46%; 7.0; 142 ms** | **11.6%; 94; 199 ms** |
| 0.53 | evenly | 55% | 0.19%; 18; 169 ms | |
| 0.53 | unevenly | 56% | 5.4%; 53; 197 ms | 15.8%; 123; 202 ms |

With the cores as busy as they were, it is 26% low on the sale and 11% high on the lost site. Both the speed and the uneven tail are
needed. But five points of processor time make ten times the sale's loss, and we had seen the row for 0.53 before we tried 0.58. So
that agreement is partly luck: the simulator finds the cliff, and cannot say how far over it a run will be.

`sim --like` now makes this fit from a fleet's report, by processor time alone. No constant of the model was changed.
[The runs of 0.4](../measurements/simulator-0.4.md) were compared in that way.

## Random fault schedules

Every run checks the quota at each fork, the ledger's sum at each gift, links at each grant, that each request has one
outcome and runs at most once, that scale-outs end in 30 s, and that no clone answers from a lost image.
`TestPlantedBugsAreNoticed` breaks each promise in turn. A schedule is 2-20 nodes, one or two functions and up to nine
events. Afterwards each site must have one planner, losses must be under 1%, no old snapshot may run, and a scale
request must be able to spend every right that is not on a dead node.

    go test ./internal/lab/sim -run Schedules -v -seeds 10000 -keep DIR    # 300 by default; 92 s on all cores

Of 10,000, 5,770 had two planners in a site, 5,566 two leads, 5,232 no quorum, 2,936 an orphan, 533 a gift caught by an
outage and 445 a lost image. Two failed. What the schedules have found:

- **Mended:** a request for nearly the whole quota often stopped short for good. Every node claimed an even share of
  rights, so one that was asked for more never got its neighbour's spare (`testdata/failed`).
- **Mended:** in one of the 10,000 a planner that had been frozen called a scale-out ready, on reports that had waited
  2.5 s to be read. After a long stall it now withholds results until such reports have expired (`testdata/failed`).
- **Mended:** in a later 10,000, one site never took a new snapshot. Its planner held copies back while requests were
  slower than before images moved, and the lead said that images were moving until that site had its copy
  (`testdata/failed`). All 10,000 pass since.
- **Mended:** one of the 10,000 went on losing 2%, after a holder died for good with 10 of 17 rights. Rights fill a
  holder's room so that it can fork at once; now it gets at most a quarter of the quota unasked (`testdata/failed`).

## Slow hosts and failing instances

`TestRandomFaultSchedulesWithSlowHostsAndFailingInstances` adds to each schedule a payment provider that turns slow, instances that fail every request, and starved
machines. Buyers already retried. The soak has the first two and the retries. Of 300 schedules one failed, through the model: a copy that began on a starved
machine kept the starved cores for good.
