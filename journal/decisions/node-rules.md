# The node's rules, written once

## Problem

The simulator ran the product's planners, but had its own copy of the node's loop, its pools and its gateway's retries.
Nothing kept the two alike, and priority and calls were about to be added to both. Reading them side by side, the copy:

- had no fair admission, no idempotent retry and no canary;
- had no memory ceiling for servers, and gave a request the last idle instance where the product takes the least busy;
- routed by another service time, and loaded a stored copy as if demand had asked for it.

The real loop also looked at every function in every turn, and searched lists inside that.

## What was built

| Package | Decides | Driven by |
|---|---|---|
| `plan/node` | what a pool may fork from, which images are fetched, kept and dropped, the report, and what an order means | `node`, `lab/sim` |
| `plan/instances` | forks and retirements, the mix in a release or split, the queue, admission | `serve/dispatch`, `lab/sim` |
| `route.Attempts` | whether a request is tried again | `serve/gateway`, `lab/sim` |

The first two act through small interfaces, which each driver implements. Returning lists of actions, as the agent does, was
considered and not built: a refused fetch decides the next step of the same turn, and a pool's steps lie on every request's path.

**Still written twice:** the depot's choice of which image to evict, the order of a drain's waits, the set of spares, the mesh
and fencing's timers. Those are mostly I/O, and the simulator models them.

The code did not shrink. `node` fell from 3,512 lines to 2,886 and the two packages have 2,889, but the drivers need adapters.

## What it changed in the simulator

Lost, in percent, with each scenario's own seed. Other changes of the same hours lie between the last two columns.

| | The copies | With `plan/node` | With `plan/instances` too |
|---|---|---|---|
| `onsale-16` | 0 | 0 | 0 |
| `one-show-16` | 1.65 | 1.61 | 1.64 |
| `orphans-16` | 2.79 | 2.75 | 2.75 |
| `chaos-16` | 0.038 | 0.035 | 0.038 |
| `shop-16`, standby on | 0.052 | 0.044 | 0.056 |
| `shop-faults-16`, standby on | 0.18 | 0.19 | 0.27 |

So the copies had been faithful where the scenarios went. The simulator's real errors were in its model of the machines:
see [a large shop in the simulator](simulated-shop.md).

## Idle functions

A function is looked at while it has requests, a start, a copy or a release under way, or the agent wants it. The depot names the
snapshot that changed, and pools and the gateway name their function. The rest are woken in turn, for what nobody
announces: the time of day, the node's free room, a cached copy that went bad. The lists that cover all functions are made
again only when an entry changes. The depot no longer sorts its images for each report.

At first each report woke at least eight, so that small deployments would behave as before. The agent already asks for all
functions while few are idle, so that went. [Idle functions](idle-functions.md) has the figures; this part was not measured alone.
