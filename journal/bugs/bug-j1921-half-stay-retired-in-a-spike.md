# J1921: a release at a full quota keeps half of the instances out of service while buyers are refused

Found by a model testing the fixes from outside. It is a regression since 191e63c5, in the code of 8bc67be7.

## Steps

1. On three nodes, deploy replicas with `quota: 6`, `min: 6` and `concurrency: 4`. They start in 0.2 s, and a request takes 400 ms.
2. Open one event stream on each instance, send 3 requests a second, and deploy again.
3. Eight seconds later send 42 a second, which is 70% of what six instances answer.

Three instances serve, and three each wait for their one stream. A third of the buyers get 429 until `stream_grace` is over, about
25 s later. With no streams, or at 191e63c5, at most one in 600 is refused. A `rollback` does not bring the three back either,
though they are then of the main revision.

## Promise

docs/releasing.md lets half wait out of service only "if half of the instances can carry the load".
K28 needs a start that outlasts `deadline`.

## Cause

`HalfSuffices` is asked only when an instance is retired as `Ahead`. `streamsHadTheirTime` then goes by that cause alone, so
`hurryStreams` cuts nothing when the load rises. Only a `Surplus` instance is ever reinstated.

## Fixed in part

Instances now go ahead only where a new stream begins in the release's first 5 s. The steps above then had none of 630 buyers refused
(`TestReleaseKeepsInstancesInServiceIfNoNewStreamsCome`). With streams that keep coming, a surge still finds only half. Cutting them would
bring J1507 back. Reinstating the old instances was not tried.

**Final fix.** J1507's fix (8bc67be7, 03856b18) is undone. `TestReleaseKeepsInstancesInServiceIfNoNewStreamsCome` guards the case of the steps above.
