# J700: a request that named every node failed where `min` was the quota

**How it showed.** Found by the [promise check](../measurements/promise-checks.md) that reran the case of an older fencing bug. With `min` and `quota` both 8, `scale 8 --nodes` with all four nodes failed with 6 ready, and blamed "other nodes". It worked before [J540's fix](bug-j540-named-nodes-take-a-minimums-instances.md).

**Cause.** Only two instances counted on each node, and the minimum had put three or four on some. To move one takes a spare right, or a dip. And the minimum took the rights of named nodes whose images were still on their way.

**Fix** (`plan/fleet/pins.go`, `plan/site/spread.go`). No instance moves, and the request is met in three ways.

- The part of such a minimum that is not yet running waits for the named nodes, for up to 10 s from the request.
- With no right to spare, instances above a named node's share count, once every named node has one. That is what `--nodes` asks for. They do not if a window could be what keeps them, since they would move when it closed.
- A minimum that fills the quota starts on enough nodes for each to run a quarter at most, if they have reported the function by then.

**What failed.** Counting alone: a node was often left with no instance. With the wider start as well, that still happened in two of six runs, since not every node had reported when the minimum was placed.

**What cannot be done.** If the minimum is complete and a named node has no instance, one would have to end before its successor starts, or the quota be passed. The request still fails then, and now says why.

**Cost.** Such a minimum may take up to three more copies of the image, and be complete up to 10 s later if a named node cannot get one. An uneven result comes after 2 s. Plans and summaries have three more fields; where a node ignores them, the request fails as before.

**Test.** `TestRequestThatNamesEveryNodeIsMetByAMinimumThatFillsTheQuota` failed in 22 of its 27 cases without the fix, and in 12 with the counting alone. On real nodes the request succeeded in eight runs of eight.

**Second reading.** A tester ran it on four real nodes. With Go functions the request succeeded in six runs of six, and the quota was never seen passed, nor a request refused, while a server's instances were killed and a node restarted.
Found: the wider start is only tried for. The first server that the nodes had seen ran all 8 instances on the deploying node in seven runs of seven, probably because the others were still at CRIU's first trial, and the request then failed with its reason.
Later servers failed in none of seven runs, and in two of eight on crowded cores. A named node that cannot run servers did not hold the minimum up. By reading, each new request starts the 10 s again. Those are [J802](bug-j802-first-server-starts-on-one-node.md) and [J801](bug-j801-minimum-waits-for-a-slow-named-node.md).
No existing test changed, and the new one passed ten times.
