# Giving each rival its best honest shot

A comparison is worth something only if the loser could not easily have done better. Rivals are values of
`plan.Policy` plus a few hooks, all under `internal/lab`, so the product has no branch for any of them.

Figures here are single runs of an untuned product, on one 32-core VM shared with other work. They show that a rival
behaves as described. They are not the comparison.

## Cold starts

Really starting the checkout cold would have taken CPU from the serving instances, which on a real fleet is on other
machines. So `cold` has the image on every node for free, clones at once, and hands the instance over when
`cold_start_s` is up. Of 96 instances in one `onsale-16` run, all were ready between 4.004 and 4.007 s after they were
asked for.

That run lost 10.5%, against the 39% of a fluid model. It already had 44 instances one second in, before the spike:
the steady load queued, and the queue kept asking for instances while earlier ones were still starting. `cold` follows
our decisions, so it is flattered whenever they overshoot.

Later it lost 18%, and we guessed that routing wasted its warm instances and that 12% would be fair. The trace showed them
fully used on the ramp. The waste came before it: a node that had never timed a fork offered its room as capacity, and
requests timed out there under a steady load. Now a fork that is overdue counts as a slow one at once. Simulated, median (worst):

| `cold` lost | Before | After |
|---|---|---|
| `onsale-16`, five seeds | 18.2% (20.2) | 21.5% (22.5) |
| `onsale-100`, five seeds | 19.8% (20.7) | 18.6% (20.2) |
| `onsale-800`, three seeds | 19.6% (21.0) | 16.4% (17.2) |

At 16 nodes it got worse, because those queues had also started instances ahead of the spike: 32 against 23 on seed 1.

## Knative

The decider and its windows are Knative Serving v0.48.2's own code at its defaults, with one request for each instance
at 70%. It sits in a module of its own, to keep Kubernetes out of the product's dependencies. In its favour:

- it sees every gateway each second, with no sampling and no delay;
- a refused request counts as having queued for its whole deadline, since Knative would have queued it;
- its windows start empty, so a minute of calm does not dilute the spike;
- starting an instance costs no scheduling and no image pull.

On `onsale-16`, where the ramp starts at 2 s, it asked for 16 instances at 2 s and for the whole quota at 4 s, and lost
41.9%. Its tick falls on even seconds; the other phase has not been tried.

## Doubling

If a parent merely forwards nothing until it is whole, its children then share its link, and a round takes as many
transfer times as it has children. So a parent feeds one child at a time, other sites first, and each copy gets as
many connections as the product has stripes.

The first version kept the product's way of leaving a site, through nodes that are still receiving. That suits
forwarded chunks, but makes a whole-image copy wait for another. `plan.Policy.Outlets` now lets it export through
holders. On `burst-16`:

| | Tree depth | Last image whole | Capacity | Other work's CPU seconds |
|---|---|---|---|---|
| `star` | 1 | not noted | 5.5 s | 117 |
| `doubling`, exporting through receivers | 4 | 4.2 s | 4.0 s | 68 |
| `doubling`, exporting through holders | 3 | 4.2 s | 4.2 s | 92 |

The tree got shallower, but no gain in time showed. The times of arrival say what still holds it back: a site's own
planner acts before the lead does, so a publisher's first copy stays in its site, and the last nodes are whole after
about five rounds where three would do. Treat `doubling` as up to two rounds slower than the ideal.

## The generator must not starve

With the machine about 85% busy, the load generator's one thread fell 0.7 to 6.3 s behind at p99, which made three
runs of three invalid. It was sharing CPU equally with hundreds of the fleet's threads. In a session of its own, which
a kernel with autogroup schedules as one against all the rest, it fell 1.5 ms behind at the same load. This needs no
privilege, and does nothing where autogroup is off or a CPU cgroup overrides it.

## The demo on two cores

Moving one image takes about two CPU seconds, and on one machine that comes out of the cores that serve. With 400
requests a second, pinned to two cores:

| Nodes | Images to move | `cold` lost | `forktree` lost |
|---|---|---|---|
| 4 | 2 | 22.4% | 8.8% |
| 3 | 1 | 17.9% | 0% |

So the demo runs no more nodes than there are cores, down to three. The two runs were of builds a few minutes apart, and other work
shared their cores.
