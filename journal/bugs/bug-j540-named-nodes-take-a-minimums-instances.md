# J540: a request that named nodes took a function under its `min`

**How it showed.** The promises had come to allow it as a cost of [D5](bug-d5-named-nodes-cancel-the-minimum.md) and [J209](bug-j209-a-minimum-kept-demands-instances.md), though P40 allows a dip only at a death, a release or a drain.
Once the simulator's test stopped excusing it, 16 of 100 drawn fleets dipped, seven of them with a right to spare. One with a `min` of 4 had no ready instance for a moment.

**Cause.** The lead gave named nodes all the rights that they could use at once, and left the minimum only the rest. And under such a request a node's keep came straight from the plan, without waiting for a successor.

**Fix.** The minimum yields no right that a ready instance of it uses. Named instances are admitted only as far as rights are spare; each that becomes ready counts for the minimum, and frees the next right (`plan/fleet/pins.go`).
The minimum's keeps go through `share.Keep`, like those of any other floor. With no right to spare, one instance would have to end before the other starts. So the request fails after 2 s, and names the `min`.

**Cost.** Such a request used to succeed. With few spare rights it is slower: in the simulator, 24 instances on three of eight nodes, beside a `min` of 32, took 5.9 s for 1.2 s with one spare right, and 0.8 s as before with eight.
Plans have one more field; a node that ignores it fails the request after 28 s.

**Tests.** `TestMinimumHoldsWhateverNodesARequestNames` now allows no dip at any quota, and allows a failure only where `min` is the quota. `TestMinimumHoldsWhileNamedNodesTakeOverUnderLoad` failed in 13 of 30 seeds without the fix.
1,000 seeds of each passed. On real nodes `TestNamedNodeTakesNoInstanceFromAMinimumThatFillsTheQuota` fails without it. J209's test demanded the dip, with `min` at the quota. It now has one right more, and still fails if nodes keep demand's instances.

**Second reading.** Ran 400 drawn fleets in the simulator before and after the fix, each with a request that names nodes beside a drain, a release, a `min` that rises or falls, a second request or a node without etcd. No drain, release or `min` did worse, and no request newly failed unless the `min` filled the quota or, twice, the next request replaced a slower one.
While a node lacks etcd, that failure comes after 28 s and not 2. J209's workload, with `min` at the quota, is still run by `TestNamedNodeTakesNoInstanceFromAMinimumThatFillsTheQuota`, though on the emptiest node; failing is the only outcome that keeps both P40 and P43.
