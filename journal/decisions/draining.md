# Draining: others start before a node stops

**Problem.** A stopping node used to close its port and wait three seconds. To the rest of the fleet that is a crash:
peers lose the requests that they have handed it, its rights are stranded, and its roles stay empty until it is missed.

## Three steps

Each is a change in what the node reports, so planners needed no rule for draining.

1. It reports no room, and keeps serving. Planners give the image and the instances to others.
2. It reports no capacity, and so leaves the routing tables.
3. It ends its instances and gives its rights to nodes that have just answered it.

**Roles** pass by a mark on the member's record in etcd, which puts the node last in every order of succession. The
other way, that it simply stops playing them, was not built: members would miss it at different times, and it would find
no planner and take the role back. With etcd down there is no mark, and its roles pass when it exits, as after a crash.

## When one node has all the rights

Then nobody can start before it has stopped, and requests have to wait. Three nodes, a quota of one:

| The node leaves the tables | Result |
|---|---|
| half a second before it stops, like any other | none lost, but the slowest took 570 ms |
| as it stops | the test failed. Peers know no other node, and can use up a request's three tries in no time |
| as it stops, and holds each refusal back for up to 100 ms | none lost; the slowest took 33-115 ms in four runs |

On a starved machine that test once lost 152 requests, or 3 s of them. Its log was not kept, but we found a way to the same end. One ping of etcd
or of the heirs that went unanswered for 2 s made a stopping node exit with its rights, and the function was down until it was back. Freezing the
other two nodes for 5 or 7 s did that. A node with a whole quota now keeps trying for 10 s (`TestStoppingNodeHandsOverTheOnlyRightAfterTheOthersStall`).
One that no other node answers at the moment of the signal still stops without a drain.

## Measurements

One 32-core VM, shared with other work (load average 45-90), one run each. Every node is restarted in turn, behind a
client that checks `/readyz` and repeats nothing: `go test ./test/ops -run Rolling -v -heap-mb 100 -deadline 250ms`.
Sites are 60 ms apart, on modelled links of 1 Gbit/s.

| Fleet | Orders | Lost | Slowest |
|---|---|---|---|
| two sites, of three and two nodes | 6,685 | 0 | 46 ms |
| three sites of one node | 1,569 | 0 | 83 ms |
| three nodes, a quota of one | 591 | 0 | 84 ms |

The load was far below the fleet's room. Draining in the middle of a spike was not measured.

## A stop that took 30 seconds

Among an outside checker's runs, one node took 30.0 s from SIGTERM to its exit; the next longest took 14.8 s. We took it for a stuck
drain, but its log says that the drain ended after 5.0 s, and no log of any run shows one that was cut short. The node was the first in the
client's list, so it went on being given deploys and scale requests, and it waits for those. They overlapped until its time was up. The last
deploy ended 0.1 s before that, and a slower one would have been cut off.

A node now says in its answer to a client's ping that it is stopping, and the client takes it only if no other answers
(`TestCommandsPassOverAStoppingNode`). Refusing the calls was not built: a deploy is never repeated, so it would just fail.

## What the hooks cost

Draining, metrics, host names and tracing (off) came in one commit, 06e915f. A request gained one atomic load and one
atomic addition. `test/cost` ran once on it and once on its parent, side by side:

| | Before | After |
|---|---|---|
| Node, µs a request | 141 | 148 |
| Instance, which did not change | 237 | 249 |
| An idle member, % of a core | 0.64 | 0.67 |

Both rose by 5%, so the difference cannot be told from noise. A worker initialises the same 228 packages as before.
