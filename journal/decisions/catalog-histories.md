# Only a descendant replaces a catalog

**Problem.** A [recovering voter](etcd-recovery.md) took the log with the highest raft term, and deleted its own. Terms order the
logs of one history only. A start alone, a restore and a start without volumes each begin another, and testers lost the whole
catalog in each of those ways ([U1](../bugs/bug-u1-lone-start-outranks-three.md), [U2](../bugs/bug-u2-old-disk-after-restore.md),
[U11](../bugs/bug-u11-volumes-erased-one-by-one.md)).

## Options

Only the last was built. The others fell to argument.

| Option | Why not |
|---|---|
| A new ID with its ancestors, in the checkpoint | A restore is accepted on any node, through etcd, so a voter would learn of it only from the log anyway. Existing disks have no such ID, and two voters that are forced at once would each make their own. |
| Go by the node's note of its catalog | It is on the same disk, so it is just as old or absent. It says nothing of the other disks. |
| **Read the catalog's own list of epochs from each state** | Chosen. Nodes go by it already, existing disks have it, and no format changes. |

## How it works

- A state continues another if its epochs include the other's, and it has at least as many voters.
- The disks that continue the most others are the candidates, and only their logs are compared. If they are of different
  histories, every voter waits and says what each disk holds. No flag picks between them by chance.
- Two disks of one history go on without a third of another, but do not replace it.
- A catalog that never had a command counts as empty beside one that did.
- A replaced state is set aside unless the new one shows its last command.

An epoch in the unconfirmed end of a log may yet be overwritten, and must not outrank anything. But a follower may hold confirmed
entries beyond an epoch that it does not know to be confirmed. So a disk is *continued* by what it knows to be confirmed, and
*continues* by all that it holds. States now carry their commit index for that.

## Price

A start reads its own disk even if there is a quorum, and scans the records of each state, in a second copy in memory. Up to
eight catalogs and eight sets of snapshots stay on a disk until an operator deletes them.

A voter that waits reads the others' disks again and again, which restarts their members. It now leaves them 3 s for an election
each time, where it used to do so only once.
