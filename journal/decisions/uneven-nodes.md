# Uneven nodes at a full quota

**Problem.** On 100 real machines the busiest site kept 106 of 500 rights, had room for 160, and exported half its load.
With the image everywhere beforehand the fleet still lost 2.9%.

**We blamed the rights, and were half wrong.** In the staged run that site had all 160, and ran only 25,000 requests/s of
its 43,000. Half its nodes were at 90 to 99% CPU, and an instance there got through a request every 8 to 33 ms, against 3.2 ms on
the fast ones. Meanwhile another site idled at 35%. The planners averaged service times over instances, so a few crawling
nodes made every site look full, and the lead planned no spill.

**What changed.**

- Service times are averaged by throughput, and each node and site is weighed by its own.
- In a nearly full fleet the lead fills all sites to one level. At a fixed 88% those that coped exported to each other.
- When the quota is spent, rights are **recalled** from running instances, at most an eighth of a site's in a round. They
  go from nodes 1.5 times slower than the fleet to brisk ones, and from sites that serve spill to a site that could serve
  its own buyers. Holds keep theirs. The instance retires before the ledger is asked, so the quota's argument is unchanged.
- A node that has forwarded an instance's worth of requests for 10 s gets the image. By then the hops have cost about as
  much CPU as the copy.

**Measured** in the simulator on `onsale-100`, eight seeds, median (worst). The costs are those of the 100 machines, but:

- *Uneven:* 2 cores, 4 on each site's first four, speeds drawn from 0.72 to 1.32 (a local patch), 2,000 Mbit/s, a hand-over of
  0.3 ms. *Starved* adds 0.8 ms of CPU a request and a hand-over of 0.5 ms. Staged, it divides the rights much as the
  real run did: 160, 148, 77, 59, 56 against 160, 143, 76, 60, 61.
- *Tight:* 4 cores, 2,500 Mbit/s, and a hand-over of 1.1 ms, so that the quota is only just enough.

| | Lost before | after | Hops per 100 requests in the last 3 s, before | after |
|---|---|---|---|---|
| starved, staged | 1.07% (1.91) | 0.00% (0.11) | 34 | 17 |
| the same with a quota of 440 | 4.6% (7.3) | 2.8% (4.4) | 32 | 38 |
| starved | 21.8% (23.4) | 20.6% (24.3) | 62 | 60 |
| uneven | 13.8% (16.5) | 13.7% (14.2) | 45 | 42 |
| uneven, 695 Mbit/s | 25.6% (26.5) | 25.9% (27.1) | 45 | 51 |
| uneven, 3 cores | 3.3% (4.0) | 3.5% (3.9) | 11 | 10 |
| tight | 0.89% (1.04) | 0.92% (1.02) | 36 | 23 |
| tight, run for 30 s (three seeds) | 0 | 0 | 36 | 12 |
| default costs, run for 30 s (three seeds) | 0 | 0 | 9 | 1 |

So this mends the steady peak. **The ramp's loss is unchanged**, since it waits for images and not for rights. Losses in the
scenarios at default costs did not move by more than the seeds differ.

**Tried and dropped** (three seeds, recalls on in both):

| | Without | With |
|---|---|---|
| Rights go first to each site's own forecast (488d235): 100 machines' costs | 25.2% | 26.1% |
| the same: starved | 19.9% | 21.7% |
| the same: tight | 0.97% | 1.09% |
| Images are not fetched for the slope of a site's imports: uneven | 13.5% | 15.2% |

Probably the busiest site is the last to have whole images, so rights sent there early lie idle.

**What failed.** The first recall ignored a site's room. It took rights back as fast as the lead moved them away, and a
function lost 27% for good in one random schedule of 3,000 (`schedule-1283`).
