# Nodes of different versions

**The problem.** Each change had its own trick for living beside older nodes, and no peer protocol had a version. An old node that could not read a function still planned,
by other rules than the rest ([J975](../bugs/bug-j975-site-of-mostly-old-nodes.md), [J977](../bugs/bug-j977-old-node-leads-itself.md)).

**The rule.** Each protocol has its version in its name, as in `mesh/1`, and 0.2's bare names mean version 1. A member needs format 2, or the highest that a function's record names.
Whatever this version publishes names 3, and it publishes nothing while a member has less. A node below the needed format is kept out.

## Keeping out a node that was built without the rule

From format 3 on, a node ends by itself and says why. Released ones cannot be changed.

| Option | |
|---|---|
| Refuse its protocols | 0.1 and 0.2 use the same names. With an external etcd it would still join, and refuse its buyers |
| Leave it out of the planners' lists | It then leads itself, which is J977 |
| A key that holds the least format, and only rises | After a whole fleet had gone back to 0.2, the first node upgraded again would end all the others |
| **Take its name, as a removal does, and leave it its rights** | Chosen. Every release ends on that |

The node that does so logs why, and `status` gives the reason. 0.2 also logs "upgrade this node" before it ends; earlier ones say only that they were removed.
A first try waited 200 ms, to give it time for that line. It then served for a quarter of a second. Without the wait it logged the line in six starts of six, and had ended 0.11 to 0.22 s after its process began.

The rule would let the first node upgraded from 0.1 end the whole fleet. So a node that starts asks each member from before format 2, and refuses to start itself if one is serving.

**Limits.** An old node's gateway can be open for a moment at each start. While etcd is down nobody can take its name, and it forwards requests until etcd is back.
A fleet cannot go back to 0.2 one node at a time until the functions that were published since are deleted.

## What was run

Five local nodes of c10dbb62, three of them voters, were upgraded one at a time, with two clients at each gateway that was not being restarted. Two were also taken back to c10dbb62 and forward again.
While they were mixed, the old nodes read the new ones' secrets, rollbacks and scale requests, and the other way round. An old node deployed, and a new one refused to. All 35,342 requests were answered.

Clusters of 0.1 and of format 1 refused a new node while they served. Stopped and started as this version, they served their revisions, rolled back and listed their secrets, and kept out a node that came back old.
These runs had Go functions and embedded etcd only. No test in the repository runs two releases.

## What went, and what 0.2 still needs

Gone: the list of 0.1's settings, a format for each manifest, ranking old members last, orders that ignore the agreed time beside old members, probes that name no catalog,
statuses that name no snapshots, and voters that cannot prove themselves.

| Stays | Because |
|---|---|
| A function's record is a list of one | Only there does 0.2 heed its format. It would otherwise take a replica's revision for a clone's. All are now written so |
| Two kinds of frame inside a sign of life | 0.2 hangs up on them in a header. That is `mesh/1`; a second version would add code until 0.2 is kept out for good |
| Reading bare records, records with no code numbers and requests with no order | Users have stored them |

## Format 5: a note is no guard

The keys `waiting_room`, `affinity` and `refresh` first came without a new format, and the changelog asked to upgrade all nodes before using them. But c03f4e22 has format 4 too, so nothing refused them.
Two new nodes and one of c03f4e22 took a deploy whose room opened in 2099. The new gateways answered 429, and the old one 200. After one `set --quota` through the old node **all three answered 200**:
it had written the record back without the room. A test had deployed `affinity` beside such a node, and passed, since that node wrote nothing.

| Option | |
|---|---|
| Only records with one of those keys need format 5 | Other deploys would go on during an upgrade. Not built: it is the format for each manifest again, and each later key must be remembered there. `Start.Sample` and `Temporary` are new since c03f4e22 too |
| **Raise the format** | Chosen. New nodes publish and renew nothing beside c03f4e22, and after their first publish or rollback no node can go back to it |

The notice of a release needs no format. It has a key of its own, which older nodes pass over, and is only a hint.
