# Standby at full speed, and no loads in a ramp

**Problem.** An idle fleet filled at 100 MB/s on half a core, after 3 s of calm, and each level of [its tree](standby-relays.md) waited up to half a second for the next search.
And in the shop's ramp, 14% of the nodes' time went on loading images that [gathering](near-calls.md) had asked for.

## Filling

A planner now lifts the pace while no node of its site has buyers who would notice, and puts it back when one has. It searches again as soon as a copy has begun, and waits 1 s after a publish,
not 3. Such copies make huge pages as paced ones do. A parent in another site may be busy; it still feeds two children at most.

| Seconds from the publish until the last node holds the image | Before | After |
|---|---|---|
| Simulated: a site of 48 | 11.4 | 1.8 |
| Simulated: 20 sites of 2 | 12.0 | 2.7 |
| Simulated: the 800 nodes of `full/sale-800` | 13.7 | 3.1 |
| Six nodes on ten cores, Node.js; one run each | 12.6 | 1.2 |
| 32 machines of four cores, Node.js and Go; one run each | | 8.5 and 10.2; half had it after 6.2 and 5.4 |

The simulator's links give 10 Gbit/s and its memory is never new, so it is a floor. On those machines a bare copy takes 2.1 s, so **three bare copies are missed,** and 20 s is met at that size.
The three changes were not timed apart. A report's notes now give this figure, for memory alone. With one function and `--standby on`, a fleet's run waits for it before it starts any instance.

## Images in a ramp

In the simulated `shop-32`, every image but one that moved in the ramp moved for gathering, which ends a second or two later, when the other functions want the site.

| Three seeds, `--concurrency default` | Images moved for gathering, from 7 to 13 s | Checkouts lost, % |
|---|---|---|
| Before | 36, 39, 42 | 0.51, 0.35, 0.43 |
| Standby puts a chain's k-th copies on one node (96a05f46, removed in eaceeaa0) | 37, 36, 43 | 0.49, 0.36, 0.42 |
| No copy for 3 s after a surge | 18, 25, 14 | 0.49, 0.34, 0.44 |
| **Beside other functions, none until the chain has been busy and steady for 3 s** (7705e412); the first seed | 0 | 0.50 |

**The wrong guess was to place a chain together.** No node's standby memory holds it, in either shop. Where half had to fit, the small callees took the first nodes, and the checkout
had five holders for eight. A surge shows 0.3 to 1.7 s after the ramp begins, which is why waiting for that alone left half. The simulator does not charge for new memory, so it shows no gain in loss.
A chain that is alone in its site is gathered as before.

A disk cache that is renewed by a patch must load the base first. That took eight readers and no pace, on every node, 3 s after a release. It now goes at standby's pace. This was not measured.

## Renewals at a peak

A renewal at half its age now waits while a sale is open, or requests keep half of any function's quota or a quarter of the fleet's room busy. It begins at three quarters of the age whatever the load,
and sooner if four starts and a minute would not fit after that. So a `max_age` of two minutes never waits. Idle cores were not used as the sign: the nodes that may renew would disagree.
The price is that `status` calls a renewal overdue only from then on. One that fails still shows at once.
