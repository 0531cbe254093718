# Revisions, splits and known on-sales

Test bed: one 32-core VM, shared with other work, with modelled links.

## One quota for two revisions

A split must keep the function's quota across both revisions, and must not slow a spike. Three designs were weighed;
only the last was built, so the reasons are arguments and not measurements.

1. **Each revision is a function with its own rights.** Every change of weights is then a round of ledger transactions,
   which an outage of etcd stops, and at a full quota one side's rights are idle while the other refuses buyers.
2. **Two planned functions that share a node's rights.** Two planners' wishes then compete on each node, and a
   promotion throws away the demand forecast. A spike would have to move two images.
3. **One planned function, divided on the node.** The planners still give a node one number. The node divides it
   (`plan/pool.Mix`), and both revisions stand behind one queue and one purse. The quota argument did not change at all.

The second image still needs a tree. It poses as a companion function that is out of date on every node that runs the
real one, which the planners already knew how to mend. A node asks for it only three seconds after it has the main
image, so a spike has the links first.

Requests are not drawn into a queue for each revision, since one could then wait beside an idle instance. The smaller
side takes a request when it is behind its share and free, and makes up missed turns later.

The price: two revisions at most, no stickiness, and shares that bend when a node is short (see
[canary](canary.md)).

## Sizing

A release used to stop one instance, start its successor, and repeat. Now the successors start beside the old ones, take
requests together once all are ready, and only then do the old ones stop. One at a time remains for a node with no spare
right, and halts if a fork fails. This is decided on each node, not for the fleet: a node that lacks the image just goes
on serving, so nothing has to wait for the slowest node or survive a change of planner.

`TestReleaseSplitAndRollbackUnderLoadLoseNothing -release-heap-mb 600 -release-deadline 250ms`, on four nodes in two
sites, at 300 requests a second and 600 while a share is sampled:

| Step | Asked | Answered by that revision |
|---|---|---|
| release | 100% | 100% |
| canary | 10% | 10.7% |
| wider split | 75% | 76.5% |
| rollback | 100% | 100% |

All 9,893 requests of the steady load were answered rightly, the slowest in 59 ms. That is a light load: it shows that
the changeover drops nothing, not that a release is free in a spike.

## Schedules

A window is part of the function's record, and each node works out from its cached copy and its clock what is due. Having
the lead write a scale request when a window opens was the other choice; it would need etcd at the one moment that matters.

`forktree bench scenarios/burst-16.yaml`, whose load steps from 300 to 16,000 requests a second:

| Policy | Lost | Lost in the step's second | p99 | Cost |
|---|---|---|---|---|
| `forktree`, no notice | 6.0% | about 9,000 | 200 ms | 1.47 |
| `scheduled`, 58 instances, first run | 2.9% | 0 | 216 ms | 1.72 |
| `scheduled`, second run | 0 | 0 | 6.2 ms | 1.42 |

The first scheduled run lost all its 4,660 requests in one second, seven seconds after the step. Other work took 92 of
the machine's core-seconds during it, which is the likely cause but was not proved. The cost leaves out the instances and
the 16 images that wait before the step.

## What went wrong

- Revisions whose copies were already gone counted towards the two spares, so a few abandoned canaries could push out
  the last good release. `TestRevisions` found it.
- The checker calls a node that goes back to an older snapshot a violation, and so failed every rollback. The checker is
  unchanged; the test now tells it of a change of traffic as a second deploy of that snapshot.
