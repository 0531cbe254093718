# A claim to room goes by what lasts

**Problem.** `TestCrowdedFleetsComeToAFairRest` passed by chance: 7 of its first 200 seeds failed, so any change to a planner had two chances in three of failing its 30.
A higher priority whose load needs a quarter of the room had over half of it, or one of two equals had a third of the other's share.

**How we knew.** We printed each claim with its inputs, at every step at which it rose. [K34](../bugs/bug-k34-a-higher-priority-kept-its-chance-peaks.md) had taken chance out of the buyers' rate. It still came in by three other ways, and a claim falls only after seconds.

| Seeds | Cause | Now |
|---|---|---|
| 107, 168, 194 | Four spilled requests in 25 ms read as 160 a second, and claimed 8 places in a site that needed one. The lead's overflow was believed at once too | Imports and overflow count once they have lasted 300 ms, as the lead's forecast already had to |
| 106, 107 | Requests of 40 ms that ran 46 counted as slow ones, on top of their rate | Those count once they have lasted 100 ms, unless the function's requests are slow as a rule |
| 150 | A node was cut off while it had a cap to obey. Its function passed for slow to end, so the higher priority kept 43% of headroom and not 14% | Only a node that has heard of its cap is timed |
| 159, 193 | A site with few buyers of its own showed no room, since a forecast takes nothing from an equal's demand. So it was sent no requests, and never had the demand | Room is shown for the requests that the whole fleet leaves unmet |

**A wrong first try** made those waits unconditional. An equal whose sale spills into a full fleet then lost 0.38% in `two-tenants-16`, for none. So they hold only while the fleet as a whole has instances enough, which no bunching between sites can change.

**Result.** Of seeds 1 to 300, only 127 fails. Its minimum fills the one node that the set-up's `scale --nodes` then names, and nothing takes from a minimum. That is the documented rule, so the schedule is at fault.

## A fleet that lacks one instance for a moment

Later changes shifted the draws, and seed 22 failed: 7 instances made way in 3 s, where 6 may. Four went at once. The fleet had 12 instances for a load of 9, and for a step or two
counted as short. That lifted every wait, so one site's claim followed the lead's noisy overflow from 3 to 7. The other three were ordinary falls and rises of that claim, which remain.

| While the fleet is short | Of seeds 1 to 300 fail, beside 127 | Made way in the last 3 s, in all | The equal in `two-tenants-16` loses |
|---|---|---|---|
| All overflow is believed, as before | 22 | 76 | 0 |
| Only if it is short by over the square root of its instances ("site: a claim waits unless the fleet is short by more than chance") | none | 74 | **0.53%** |
| **Overflow that has not lasted counts up to what the fleet lacks** | none | 72 | 0 |

The higher priority lost none of 211,729 requests in any. `shop-16`, `shop-half-16`, `shop-faults-16`, `two-tenants-16`, `shop-stranded-16` and `shared-callee-8` lose the same to the last
digit on seeds 1641 to 1643. So the case is rare, and the gain small. The test can still fail by chance: three seeds use over half of its limit.
