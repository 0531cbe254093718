# J965: without an agreed time, an earlier `scale` can undo a later one (open)

**How it showed.** It is what the fix of [J942](bug-j942-earlier-scale-undid-a-later-one.md) leaves. A request through a node without etcd loses to an earlier one that it has not heard of:

- if they are less than about three seconds apart, or more after a burst of requests, each of which takes up a second;
- if that node has not reached most members since it started. This is so even if the other request was made without etcd too, where the nodes' own clocks used to decide;
- if a node in that state has ever scaled or deleted the function through etcd, since its orders only count from then on;
- during an upgrade.

A tester saw the second of these, and one the other way round. Beside nodes of a build that has format 2 but not that fix, a request without etcd passes all that those give through etcd until the cut heals. Both are new with the fix.

**Why it stays.** Two nodes that cannot talk have only clocks to order requests by. If a node's own clock decided, one that is ahead would let a late copy pass later requests, as [it once did](commands.md#scale-requests). Keeping both requests and holding the larger total would avoid the loss. That changes the planners' messages, and was not built.

**Test.** `TestOrderOfANodeWithNoAgreedTimePassesAnEarlierOne`, an expected failure.
