# Checks of the speed work for 0.4

Models that wrote none of the changes made these runs. The promise checker is a program outside the project, which records what clients
and commands send and get while real nodes are harmed.

## The promises

| Commit | Scenario, all on seed 271001 | Six cores were | Requests; faults; commands | Verdict |
|---|---|---|---|---|
| bd48f636 | `faults` | shared by these three, and other work | 64,054; 20; 105 | held |
| bd48f636 | `shop` | the same | 21,141; 19; 127 | held |
| bd48f636 | `shop-drains` | the same | 19,091; 10; 135 | **three promises broke, once each** |
| cba8b605, before the speed work | `shop-drains` | its own | 15,708; 18; 194 | held |
| 65ad4651 | `shop-drains` | its own | 15,712; 20; 205 | held |

No answer was wrong. In the run that failed, small commands took 3 to 4 s and requests ran past their timeouts.

- An upload got its 502 after 7.3 s, where the bound is 7 s. That fits K19, but was not traced.
- A download was cut with no fault under way. That fits J1507, but was not traced.
- A deploy's audit entry was still `begun` at the end. Earlier runs showed that when a deploy outlasted the checker's patience.

The last two rows are a control, with no refusal or error in either. cba8b605 was not run on swamped cores, so whether it breaks these too is not shown.

## A tester's finds

| Find | At c03f4e22 | Now |
|---|---|---|
| A Node.js request inherited the last one's `AsyncLocalStorage` store, and so its buyer's identity | right | [Fixed](../decisions/receipts.md#a-leak-that-no-socket-showed) |
| A healthy replica whose sample shows the time could not start while an optional host was down | right | [Fixed](../decisions/starts-during-an-outage.md) for a date of fixed length |
| The same, if its sample says with status 200 that the host is down | right | Open, with an upgrade step |
| A Go function with `quota: 1` refuses buyers for 20 s after a handler hangs | 10 s, and its memory was lost | Open |

## A seeded test that passes by chance

`TestCrowdedFleetsComeToAFairRest` failed at 6128b661 on seed 29, and passes since later changes shifted its random draws. Nothing was fixed.
On seeds 1 to 200 it fails 8, and 4 at c03f4e22. Taking out the kept instances and the shift of service time leaves the same 8. A function of
higher priority claims room for chance peaks, about 2.5 times its load at two busy instances a site, while lower ones starve. Not claiming for
requests just over the mean left 6, and was not kept.

## A test that raced with a purge

The full run at 886e44b2 had one failure: `TestRenewalEndsOnceItsRevisionIsDeletedOrReplaced`, with "a node has removed unused snapshots since it stored this one". It deletes a
function and then called `publish`, which the purge's fence may rightly refuse. The product only calls that through `release`, which asks again, and now so does the test. It failed
3 of 720 runs before, and none of 720 after, on the same crowded cores. A second reader found it as strict.
