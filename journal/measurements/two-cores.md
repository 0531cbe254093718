# The README on two cores

We followed the README and the tutorial from a fresh clone with empty Go caches, as an ordinary user. The test bed was two
cores of a 32-core virtual machine whose other cores were busy, at load averages of 5 to 260.

| Step | Commit | Took | Result |
|---|---|---|---|
| `make demo`, with its first build | c582c46 | 3 min 16 s | cold starts lost 18.3%, forks 1.43% |
| `make demo`, with warm caches | f7605e6 | 1 min 47 s | 18.2% and 0.35% |
| `make demo` on 28 cores | c582c46 | 1 min 56 s | 20.1% and none |
| `make test` | c582c46 | 39 min | only `TestTutorial` failed, as below |
| `test/...` again | 7969e02 | 24 min | two other tests failed, as below |
| `make test-quick` | f7605e6 | 4 min 28 s | passed |
| `make demo`, with its first build and downloads | 5c8ecd2 | 4 min 20 s | 19.6% and none |
| `make test` | 5c8ecd2 | 38 min | passed |
| `make demo`, as root with warm caches | 9c43a455 | 1 min 48 s | 18.9% and none |

The process runtime's tests need root, and were skipped.

## A deploy returned before its code answered

The tutorial deploys a change and invokes it. `deploy` returned at the publish, and the old revision answered 9 of 12 such
requests. Now the command waits for the old instances to go, as `rollback` always did, and it answered none of 12. The API
still returns at the publish. A wait that runs out is only a warning, since the publish stands. Tests of what holds at the
moment of publishing pass `--wait 0`.

## Instances went although `scale` held their total

It happened twice, while other work shared the two cores. [holds.md](../decisions/holds.md) has the causes and the fix.

## Tests that failed now and then

Each was repeated on two cores of its own, and no test was changed. *With stalls* means that one node after another was
stopped at random, for up to 0.7 or 0.9 s.

| Test | Cause | Failed before | After |
|---|---|---|---|
| `TestImageEntersASiteOnce` | [a node that took in an image ran nothing else](../decisions/stalls.md#the-stalls-were-partly-our-own) | 12 of 26 | 0 of 27 |
| `TestBuyersWaitForASlowFirstInstance`, with stalls | [refusals with time to spare](../decisions/refusals.md) | 1 of 17 | 0 of 20 |
| `TestRollingRestartLosesNoRequest`, a quota of one, with stalls | the same | 2 of 14 | 0 of 14 |
| the same, with each move of the right held up for 3 s | the same | 8 of 8 | 0 of 8 |

The second and third rows are too few runs to prove anything by themselves. Each cause was read from the state that the refusing
node logged, and has a test of its own that failed before.

`test/faults` takes 15 minutes on two cores, so `make test` now gives a package 45 where it gave 20.

## The overload test needs some CPU

`TestThreeTimesTheLoadThatTheQuotaCanServe` once got 76% of capacity where it demands 90%, with race-built nodes at a load
average of 85 to 100. We timed every request in its instance. It sleeps for 200 ms there.

| On two cores | Runs | Good answers | Instances were busy | A request held one for |
|---|---|---|---|---|
| 6 busy loops | 4 | 98-99% | 99.7% | 201-202 ms |
| 12 busy loops | 3 | 96-98% | 99.7% | 203-208 ms |
| 12 busy loops, race-built nodes | 2 | 86-89% | 98% | 220-228 ms |
| 24 busy loops, race-built nodes | 2 | 69-71% | 88-95% | 269-271 ms |

All eight instances served in every run, and at most two answers were late. The capacity itself shrinks, as processes wait to
be woken, so nothing was changed. The test also fails where nodes are stopped: in six runs of eight, with stalls of up to 0.4 s.
It has since been [replaced](../decisions/checker.md#four-checks-that-were-unsound).
