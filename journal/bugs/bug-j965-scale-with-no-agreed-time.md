# J965: without an agreed time, an earlier `scale` can undo a later one

**How it showed.** It is what the fix of [J942](bug-j942-earlier-scale-undid-a-later-one.md) leaves. A request through a node without etcd loses to an earlier one that it has not heard of:

- if they are less than about three seconds apart, or more after a burst of requests, each of which takes up a second;
- if that node has not reached most members since it started. This is so even if the other request was made without etcd too, where the nodes' own clocks used to decide;
- if a node in that state has ever scaled or deleted the function through etcd, since its orders only count from then on;
- during an upgrade.

A tester saw the second of these, and one the other way round. Beside nodes of a build that has format 2 but not that fix, a request without etcd passes all that those give through etcd until the cut heals. Both are new with the fix.

**Cause.** Two nodes that cannot talk have only clocks to order requests by. If a node's own clock decided, one that is ahead would let a late copy pass later requests, as [it once did](../decisions/commands.md#scale-requests).

**Fix** (`plan/agent/holds.go`). A request that etcd did not order stays in force, for its own time, until another is known to be later: that one's node had heard of it, or both were given at agreed times
over 2 s apart. Of the requests in force the largest total holds, and nodes log that. Any `scale` after the cut settles it, and so does deleting the function.

What a request replaces is fixed when it gets its order, and not when it arrives, or a late copy would replace what came in between. Nodes keep the union of all that was replaced.
Without that, a request that was replaced by one that was itself replaced would come back from the catalog, or from a node that had missed both.

Holding the larger total of any two that had not heard of each other would be simpler. But `scale 0`, a minute after a cut-off `scale 3`, would then hold 3, where the agreed time gives the right answer.

**Limits.**

- A later request for fewer instances loses to an earlier one that it cannot be ordered against. That costs instances, and no buyers.
- A node keeps 8 such requests of a function beside the highest, the largest first. It lists 32 that were replaced; beyond that the lowest go by their orders alone.
- A client that loses its node between the order and the request replaces only those that the next node had heard of 32 s before.
- Planners of 0.2 still go by the highest order alone, and a request through such a node replaces none of these.

**Tests.** `TestScaleOfACutOffNodeOutlastsAnEarlierOneWithAHigherOrder` on real nodes, and `TestTotalThatHoldsDoesNotDependOnWhoHeardWhatFirst`. The expected failure compared two orders,
which still compare as they did. `TestRequestOfANodeWithNoAgreedTimeIsNotReplacedByOneThatHasNotHeardOfIt` takes the same two.
