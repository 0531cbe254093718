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

The process runtime's tests need root, and were skipped.

## A deploy returned before its code answered

The tutorial deploys a change and invokes it. `deploy` returned at the publish, and the old revision answered 9 of 12 such
requests. Now the command waits for the old instances to go, as `rollback` always did, and it answered none of 12. The API
still returns at the publish. A wait that runs out is only a warning, since the publish stands. Tests of what holds at the
moment of publishing pass `--wait 0`.

## Instances went although `scale` held their total

It happened twice, while other work shared the two cores. [holds.md](holds.md) has the causes and the fix.

## Not fixed

- `TestImageEntersASiteOnce` failed in one run of eight: 1.56 images entered the site, where 1.25 are allowed, with five turns
  to another site. The node at the site's door was also its planner, and its neighbours lost sight of it several times. That
  fits [a stall taken for a freeze](stalls.md), but the run did not record why the children moved.
- `TestBuyersWaitForASlowFirstInstance` failed in one run of two: 2 of 87 requests were refused as overload, with a deadline of
  5 s and a quota to spare. The cause is not known.
- `test/faults` took 15 of the 20 minutes that `make test` gives a package. Slower cores may need `TEST_FLAGS='-timeout 40m'`.
