# Scaling and routing a chain of calls

**Problem.** A callee sees traffic only once its caller has instances to send it. So each level of a chain starts after the one above.
The most that a forecast can save is those starts. That is little where clones take 40 ms and the images are there, and more where they must be copied or started cold.

**Decision.** Nodes report, for each caller, the rates of its answers and of its calls to each callee. The site's planner learns their ratio. While the caller is
growing, the calls that it would make if it kept up are added to the callee's demand, level by level. A caller that its quota holds down adds none.

All figures are the checkout's loss in per cent, **simulated**, as the mean over seeds with the worst in brackets. Each table is from one commit; do not compare across them.

| At bba6de26 or just after | As built | No fan-out | Calls exported as clients' requests are |
|---|---|---|---|
| `shop-16 --standby on`, seeds 201-224 | 0.24 (0.51) | 0.37 (0.94) | 0.43 (2.02) |
| The same runs, all functions' buyers | 0.027 | 0.040 | 0.047 |
| With `--policy cold`, seeds 201-206 | 30 (34) | 38 (52) | |

Those seeds had no part in the design. Fan-out raised the callees' cost ratio from 2.92 to 2.99.

Sites then began to keep a reserve for chained functions, and two errors of the simulator were mended. **With images at hand, fan-out now gains nothing.**
It still does where they must be copied.

| Seeds from 401, also new | As built | No fan-out |
|---|---|---|
| `shop-16 --standby on`, 18 seeds | 0.001 (0.01) | 0 |
| `shop-faults-16 --standby on`, 18 | 0.45 (0.61) | 0.46 (0.60) |
| `shop-16 --standby evicted`, 24 | 1.0 (6.0) | 1.9 (10.8) |
| `shop-16 --policy cold`, 6 | 28 (32) | 31 (38) |

## Who is told of the calls that are awaited

| Seeds 101-112 | `shop-faults-16 --standby on` | `shop-16 --standby evicted` |
|---|---|---|
| No fan-out | 5.1 (15.5) | 5.3 (26.8) |
| Every decision, routes too (d40abb38, changed by 4fe820e5) | 3.6 (6.4) | 2.9 (6.8) |
| Only the site's instances and copies | 2.4 (4.4) | 3.9 (14.8) |
| Those, and the lead | 3.4 (6.2) | 2.6 (7.6) |
| The same, but no more than the caller's rights in the site could make | 3.1 (7.1) | 4.2 (26.1) |
| The site and the lead, but only while the caller surges | 4.4 (14.4) | |

The first version simply added them to the traffic. On an earlier tree that made `shop-faults-16` worse than no fan-out, 5.3 against 2.3 over six seeds.
The likely cause is that a site exports real calls to make room for ones that have not come. So routes now go by real traffic, in the site and at the lead, and all else by both.

| Seeds 101-124 | `shop-faults-16 --standby on` | `shop-16 --standby evicted` |
|---|---|---|
| **So** | 2.3 (7.0) | 2.6 (7.1) |
| With the lead not told | 2.1 (4.0) | 4.4 (19.4) |
| No fan-out | 2.5 (5.7) | 3.7 (19.8) |

Where images must move, fan-out takes the worst runs away. After a lost site its gain is within the noise.

## Should a call ever be refused while it has time?

We expected that waiting would beat a refusal, since the caller has done work already. It changed nothing in `shop-faults-16`: 5.09 against 5.11 over twelve seeds.
Three times the attempts changed not one run. With the shop's five checkout functions alone, and fraud's quota cut from 31 to 8, waiting lost 71% against 52% over four seeds.
It cut the failed checkouts from 3,468 to 1,366, and made far more of them late. It was committed in bd212484 and removed in 15ca43aa.

## Priority

A callee has the highest priority of whatever lists it, however indirectly. To lend it only while calls flow would give room too late for a ramp. The price is that a
callee's other users get that room too, though they stay behind in its queue. This was not measured, as the shop's callees have their caller's priority anyway.

## Not shown

No real run shows the gain. One pair, of those five functions in Go on 16 nodes and twelve cores with `--standby evicted`, was short of CPU, at about 80% over the run.
It lost 51% with fan-out and 48% without, and kept every promise.
