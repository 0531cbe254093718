# A backup is one archive

**Problem.** A backup took ten steps by hand, most on every node, and a restore stopped the fleet.

| Option | Why not, or why |
|---|---|
| Automate those steps: etcd's own snapshot and every node's folder | It restores members and rights too, so every node must stop and come back under its name, and an external etcd needs its operator. It saves each snapshot twice. |
| A tar of stored copies, opened at their holders first so that none can vanish | A holder that dies or rots in mid-file spoils the entry, which a stream cannot take back. |
| Copy each snapshot to the asked node's disk, and send the file | It needs a disk's worth of room, and leaves copies on temporary nodes. |
| **The functions' and secrets' records, and verified chunks from a fetch that writes to the archive** | A fetch already changes source, verifies, and falls back to images in memory. Nodes of 0.3 serve it. Nothing is locked. |

These were weighed and not built. Nothing holds a snapshot for the backup: those that renew soonest go first, and if one is gone all the same, the backup moves on to the catalog of that moment and adds what is new.
So the records come last. A restore stores all snapshots first and writes to the catalog only after the last record has proved the archive whole. etcd takes 1.5 MiB in a transaction,
so the functions cannot go in at once; a mark with the archive's id lets the same restore go on where a crash left it.

**The key.** Snapshots hold secrets, so the archive is encrypted under the join token, as stored copies are. `forktree down` deletes a local cluster's token, which would have made every local backup useless,
so that one is saved beside the archive. A client sends only a key derived from a former token. Whoever chooses that key can forge a snapshot that root restores, so `restore` needs the cluster's own token.

**What nearly went wrong.** Restoring a function just after deleting it met the purge of deleted snapshots, which have the same names. A restore now pins its copies, and takes them off the tombstone before it asks for second ones.

**Time,** for two revisions of the checkout, 1,081 MB, on four local nodes and crowded cores: a backup took 2.2 and 2.6 s, where `cat` and `sync` took 0.6. A restore took 7.7 s, of which 3.3 was reading.
A cluster that was not empty refused that archive in 0.06 s. A reader that stalled for 25 s still got all of it.

Small functions wait for round trips, about 0.5 s each across two sites. So four are restored at a time, as many as a node deploys at once.
107 of them took 92.5, 51.2 and 51.4 s one by one, and in turn with that 15.3, 28.0 and 16.2 s, on crowded cores. No other number than four was tried.

**Left out:** named tokens, since a revoked one must not return, and the audit log. The first stored copy of everything lands on the node that took the archive.
