# Heat as a prediction

**Problem.** [Heat](heat.md) was fifteen weights, and did no better than chance. On 32 machines with eight slow links it lost 5.5 and 14.8%, and
`random` 7.1 and 10.7%. No weight could have helped, as no node knew how fast it was. Round the weights had grown a switch of 16 cases, and [waves](waves.md).

**Now** nodes measure themselves, and the planner predicts when each would serve and what that saves. [docs/planner.md](../../docs/planner.md) has the rules.

**Test bed:** the simulator, unless said. The `-32` scenarios use the probe of 32 real machines (`journal/measurements/reports/fleet/costs-32.yaml`, and
`costs-32-uneven.yaml` with eight links capped). Seeds 1 to 5, median (worst). "Before" is 593af92, which also lacks pulling and the working set.

| Lost, % | Before | 5f95257 | `random` | Error of the prediction |
|---|---|---|---|---|
| `onsale-32` | 0.53 (0.68) | 0.001 (0.01) | 0.001 (0.30) | 13% |
| `stale-32` | 0.68 (0.91) | 0 | 0 (0.20) | 13% |
| `uneven-32` | 2.0 (5.8) | 1.31 (1.39) | 1.43 (1.60) | 9% |
| `burst-32` | 20.1 (20.2) | 16.3 (16.5) | 16.3 (16.6) | 18% |
| `uneven-24` | 0 (4.9) | 0; p99 22 ms | 0; p99 58 ms | 7% |
| the same on one machine | 4.4 (11.6) | 0.77 (0.81) | 0.41 (2.3) | 28% |
| `varied/slowing-links-24` | 6.4 (17.3) | 0; p99 12 ms | 0; p99 71 ms | 15% |
| `varied/uneven-burst-30` | 7.5 (13.0) | 4.2 (4.8); ready in 0.9 s | 5.4 (6.4); 1.4 s | 6% |
| `onsale-40`, on two-core machines | 0.19 (0.41) | 2.0 (3.4) | 4.1 (8.0) | 18% |
| `onsale-800`, three seeds | 0; cost 1.22 | 0; cost 1.22 | | 7% |
| `onsale-4000`, one seed | 0; cost 1.22 | 0; cost 1.22 | | 5% |
| `faults-800`, three seeds | 0.001 | 0.001 | | 6% |
| `burst-800`, three seeds | 7.0 (7.3); ready in 1.05 s | 10.3 (10.9); 1.40 s | | 32% |

**Heat still beats chance by little.** With fixed trees it was worth much: `uneven-32` lost 0.30% against 1.78%, and `uneven-24` nothing against 0.62%.
Pulling took most of that away, since a slow node now delays only itself. `random` also has all the rules for how many and how early, and two
fast nodes among three carry these ramps. What `uneven-32` loses, it loses before the first copy ends: its four holders are full 0.7 s into
the ramp, the surge shows after 0.2 s, and a copy takes 1.3 s or more on any node. On one machine `random` is helped by its slow nodes, which leave the cores to the others.

**What it costs.** Without waves, `burst-16` on one machine loses 8.0% for 4.3%, and `varied/crowded-24` there 5.3% for 3.9%. A node cannot see that its idle cores are also
its neighbours'. A surge that comes to nothing wastes more copies: 28 for 20 in `varied/false-alarm-40`. `onsale-40` and `burst-800` got worse with pulling, before this change: a225843 loses 2.2% and, with seed 1, 9.6%.

**The simulator against machines.** Given that probe, and not fitted to these runs, it predicts capacity after 2.3 s in `burst-32` and 2.4 s in `one-show-32` (10f2086, three seeds).
One real run of each, on about that code, took 2.0 and 1.6 s. So it is 15% and 50% too slow.

## Wrong guesses

- **"Copy to everybody at once, since a holder sends only one image anyway."** Every further node slows the first ones, and it is the first that are needed.
  `onsale-32` lost 0.20% with five of a site's eight nodes at a time, 0.008% with four, and none with three. The model has no term for that
  slowing; the limit of a third stands in for it.
- **"Look ahead by the predicted time."** Copies make cores busy, which lengthened the prediction, which raised the forecast, which started more copies. It showed
  because `stale-32`, whose reports are frozen, lost a ninth of what `onsale-32` did. The look-ahead now assumes idle cores: 0.008% for 0.19%.
- **"A surge goes on growing at its present rate"** (7bbb32a). Where copies are quick that starts them 170 ms later, and `outage-16` then lost 22% for 10% when
  the only holder of a site died. Compounding over 3 s starts them at once, but gave the same results as a plain factor, which took its place.
- **"One connection shows a link's speed"** (7bbb32a). On real machines one carried 1.4 Gbit/s and eight 3.5. Four real runs had median errors of 63 to 108%, nearly all
  too slow. Tests now pull from four peers, and a copy that beats them corrects them; that has yet to be measured there. The errors in the table are simulated, and the simulator's speed test is a formula.
- **"Every copy teaches its cost."** A copy from another site taught its node that its cores were slow, and the error in `varied/steep-16` was 80%. Now the planner says which copies count: 28%.
- **Small requests in a speed test.** On an overloaded machine each took so long that their size never grew, and a fast link measured 27 MB/s.

## Each rule taken out in turn

Means of three seeds over 22 scenarios, before the working set came first, with the costs of eight older four-core machines for the `-32` ones. Most that changed nothing were tried again at a tight quota, and some at 800 nodes.

| Without | The largest change | |
|---|---|---|
| copies at a surge | `onsale-32` 0.06 to 0.50% | kept |
| a running copy's own rate | `onsale-32` 0.06 to 0.25% | kept |
| speed tests | `uneven-32` 0.50 to 0.90% | kept |
| a limit on copies at once | `onsale-32` 0.06 to 0.16% | kept |
| room for 1.75 times a floor | `orphans-16` 3.0 to 7.6% | kept |
| filling only 70% | `uneven-32` 0.50 to 0.79% | kept |
| a steady choice of next receivers | `uneven-32` 0.50 to 0.77% | kept |
| the service time from before the copies | `onsale-32` 0.06 to 0.10% | kept |
| giving up on rights that do not come | `burst-32` 14.3 to 15.0% | kept |
| passing over late copies | `slowing-links-24` p99 16 to 84 ms | kept |
| sparing busy holders | `onsale-32` p99 66 to 92 ms | kept |
| counting room lent to other functions | `three-functions-16` 28 to 31 copies | kept |
| planning for the ledger being down | `chaos-16` ready after 3.5 to 3.8 s | kept |
| a site's share of the quota as a limit on surges | none | deleted |
| a margin on the look-ahead | none, or a gain | deleted |
| filling all sites to one level | none | deleted |
| opening connections for the forecast's spill | none | deleted |
| recalls, sluggish nodes, a silent holder first, the calm after an onset, copies for nodes that forward | none in the loss | kept: each has a text scenario or a purpose that loss does not measure |
| ordering lazy parents, other functions' copies, two terms of the tree, the reaction time | none, or within the seeds' spread | kept, with no evidence for them |

**Size.** The weights and the switch are gone, and 64 constants are in one file, where the same code had about 80. The planner did not get shorter: 5,100 lines for 4,000, with the
measuring, the groups that pulling needs, and the explicit inputs of four packages. The simulator still copies the node's pool and a request's way by hand.
