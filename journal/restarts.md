# Restarting without etcd

**Problem.** A node that started while etcd had no quorum opened no port. Three restarts among nine nodes took the loss to 52%.

| Option | |
|---|---|
| Start from a copy of the catalog on disk | The disk may be old, so the node could serve a deleted function or a withdrawn release. Not built. |
| Copy any one peer's catalog | That peer may have been cut off during the release. Not built. |
| **Ask every member, and take the newest copy once half of them have answered** | Chosen. The disk holds only addresses to ask, and a revision not to go below. |

A node gives etcd a second's head start. Once it has a copy it plans, routes and passes on images as any node does. It has no
rights, since a gift of its previous process may still be on its way to the ledger, and only joining through etcd rules that out. Every other call to etcd waits for
the joining. `FLAW_READS_BEFORE_IT_REGISTERS` in the [model](fencing.md#the-model) is the bug that this prevents.

**The price.** A node in a cut-off minority stays down, although its neighbours sell. So does a new node, which the others could not dial. And the
rights of each restarted node are idle until etcd is back, so restarts use up spare quota. If etcd is up but cut off from most nodes, a node may
catch up to no more than those know.

**A signal cannot be refused,** so `--force` belongs to a new command, `node stop`. A voter says that it is leaving before it asks the other two. Two stops at once
may thus both be refused, but never both pass.

## Measurements

`forktree bench scenarios/no-quorum-9.yaml` restarts a third of nine nodes with no quorum.

## What the soak found

With drains in the soak, two of six reset a request. The load generator checks no `/readyz`, so it was still connecting when the listener closed, and the
kernel resets what is in the backlog. A stopping gateway now drops new SYNs first, and empties its backlog (`TestDrainResetsNoConnectionThatItLetBegin`).
