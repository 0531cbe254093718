# The catalog lists the snapshots that may still run

**Problem.** A replaced snapshot serves for up to 40 s, but the record said only what is in use. Gateways, planners, `secret list`
and `delete` each guessed at the rest, and testers found each guess wrong.

**Decision.** Every release, change of traffic and renewal adds what it takes out of use to `Function.Outgoing`, with the parts of
the manifest that others need, and the time by which nodes must have stopped it. `Function.Serving` joins the limits. No option
was measured.

| Option | Why not |
|---|---|
| Go by all kept revisions | A `timeout` or a hidden path would last until three more deploys. A renewal keeps no revision. |
| Each node remembers what it saw replaced | A node that restarts in a takeover would not know, nor would a tombstone. |
| Nodes confirm in etcd that they have given a snapshot up | That is a write for each node and release, and a dead node never confirms. |

**Cost.** The limits outlast most takeovers, which end in seconds. A node that is cut off outlasts the limits.
