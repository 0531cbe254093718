# J1922: after a release on full nodes, half of a `min` stays missing while streams have their grace

Found by a model testing the fixes from outside. It is a regression since 191e63c5.

## Steps

1. On three nodes with `--room 2`, deploy replicas with `min: 6`, `stream_grace: 10m` and the default quota of 16.
2. Open an event stream on each instance, and then two more a second. Deploy again, which succeeds after about 20 s.
3. Wait 45 s, and send 70% of what six instances can answer.

Three instances are ready, three old ones wait for their streams, and 29% of the buyers get 429. It was still so a minute after the
deploy. With no streams, or at 191e63c5, six are ready and nobody is refused.

## Promise

docs/streams.md: streams get no time if a `min` needs the room. docs/releasing.md lets half wait only if the rest can carry the load.

## Cause

Each node's last old instance is retired as `Ahead` with young streams. `Outgoing` is then 0, so `makeWayForSuccessors` cuts nothing.
`holdsUpRelease` spares it because the fleet has spare rights, and never asks whether any node has room for them.

**Final fix.** J1507's fix (8bc67be7, 03856b18) is undone, with its tests. This case has no test of its own.
The steps were run again afterwards: six were ready, and all 378 buyers were answered.
