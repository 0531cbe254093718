# J151: an older snapshot keeps some of its release's faults

**Showed.** In a snapshot from before [F23](bug-f23-volumes.md)'s fix, a clone could write in an image's Volume, and the data ended with it.

**Cause.** Such a snapshot does not list its Volumes.

**Fix.** It does hold the image's configuration. A node that finds no list reads the Volumes from there, and mounts them read-only.
If the parent had a file there open for writing, a clone's start fails, and the error says to deploy again.

**Test.** `TestVolumeOfAnOlderSnapshotLosesNoWrite`, for both cases, with a new snapshot whose list is taken out. A snapshot that an earlier release made was not run.

**Cost.** Such a function can stop serving at the upgrade, also if its Volume is only scratch, until it is deployed again with `scratch_volumes`. A node reads one more chunk before the first clone.

**Still open.** `/dev/shm` is still `/tmp`, and an image's files keep their [inode numbers](bug-j203-inode-numbers-as-floats.md). No code was written for these, since the snapshot cannot say what is right.
Its `/dev/shm` was a link, so the checkpoint has `/tmp/x` both for a parent that mapped `/dev/shm/x` and will open that again, and for one that mapped `/tmp/x` and will make another
`/dev/shm/x`. Likewise a parent may have remembered an inode number. `TestSharedMemoryFolderOfAnOlderSnapshotIsNotTmp` is the expected failure.

**Second reading.** Only read, and its tests run. The changed test asks all that the expected failure did, and the argument about `/dev/shm` holds.

**Given up, after an attempt that failed.** A `/dev/shm` of its own for each older snapshot whose `/tmp` is empty was built, and run on a new snapshot rewritten in the older form. It kept the two apart.
But a parent that had resolved the link holds the name `/tmp`, as one that means `/tmp` does, and a clone no longer found under that name what it had made in `/dev/shm`. That would break a working server at an upgrade, with no deploy to show it, so it was dropped.
For inode numbers nothing was built: by argument, a parent that has remembered one looks like one that has not.

**Closed, by [replicas](../decisions/replicas.md).** The faults are all in the checkpoint, and the snapshot also has the folder or image as it was deployed. So a server's snapshot from before release 0.2 is no longer cloned, and its instances start themselves.
The code above for Volumes went, with the shared `/tmp`, the shared account and the remarks after the architecture's name. The cost is speed until the function is deployed again.
`TestSnapshotOfTheFirstReleaseGivesReplicasWithoutItsFaults` asks all that the two older tests did, and for inode numbers too. It rewrites a new snapshot's state: one that release 0.1 itself made was still not run.
