# Restarting without etcd

**Problem.** A node that started while etcd had no quorum opened no port. Three restarts among nine nodes took the loss to 52%.

| Option | |
|---|---|
| Start from a copy of the catalog on disk | The disk may be old, so the node could serve a deleted function or a withdrawn release. Not built. |
| Copy any one peer's catalog | That peer may have been cut off during the release. Not built. |
| **Ask every member, and take the newest copy once half of them have answered** | Chosen. The disk holds only addresses to ask, [which catalog it is](../bugs/bug-c12-another-catalog.md), and a revision not to go below. |

A node gives etcd a second's head start. Once it has a copy it plans, routes and passes on images as any node does. It has no
rights, since a gift of its previous process may still be on its way to the ledger, and only joining through etcd rules that out. Every other call to etcd waits for
the joining. `FLAW_READS_BEFORE_IT_REGISTERS` in the [model](fencing.md#the-model) is the bug that this prevents.

**The price.** A node in a cut-off minority stays down, although its neighbours sell. So does a new node, which the others could not dial. And the
rights of each restarted node are idle until etcd is back, so restarts use up spare quota. If etcd is up but cut off from most nodes, a node may
catch up to no more than those know.

**A signal cannot be refused,** so `--force` belongs to a new command, `node stop`. A voter says that it is leaving before it asks the other two. Two stops at once
may thus both be refused, but never both pass.

## Measurements

`forktree bench scenarios/no-quorum-9.yaml` kills two voters, and then restarts a third of nine nodes in turn. The score includes the requests that die with the
voters, about 0.1%. Real processes, seeds 1 to 5, on a 32-core machine that other work kept 80 to 100% busy.

| Lost, in percent | In all | From the first restart on |
|---|---|---|
| First batch | 0.20, 0.86, 0.08, 0.12, 0.11 | 0.08, 0.69, 0, 0, 0 |
| Second, stopped after four; load average 250 to 340 | 2.1, 7.1, 0.50, 11.7 | 1.9, 3.2, 0.36, 11.4 |
| Third | 0.13, 0.11, 0.07, 0.14, 0.94 | 0, 0, 0, 0, 0 |
| Crashes in place of drains (`varied/no-quorum-crashes-9`) | 0.57, 0.68, 0.31, 0.74, 14.5 | 0.49, 0.68, 0.22, 0.71, 9.0 |

Every run of the three batches that passed 0.5% lost requests before any fault too. A crash loses what is in flight on the node.

**This benchmark flatters the old behaviour.** With catching up switched off, one run lost only 0.33%, since the generator takes its buyers to another site when a whole
site's ports are closed. `TestNodesThatRestartWithoutEtcdForwardAndUseNoRight` sends its buyers to the restarted node alone.

One run of the first batch broke a promise. Without etcd nobody hears that a planner is draining, so it kept its role, and exited with an automatic
scale-out open. A draining planner now ends those, and opens none (`TestStoppingPlannerEndsItsScaleOuts`).

## What the soak found

With drains in the soak, two of six reset a request. The load generator checks no `/readyz`, so it was still connecting when the listener closed, and the
kernel resets what is in the backlog. A stopping gateway now drops new SYNs first, and empties its backlog (`TestDrainResetsNoConnectionThatItLetBegin`).
