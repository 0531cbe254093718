# J950: replaced snapshots filled the voters' disks, and etcd could never start again

**How it showed.** A tester refreshed a function until small disks were full, and then killed all voters. None came back.

**Cause.** A stored copy could take a disk's last bytes. A voter writes new files before it removes its old ones, and the collector needs etcd.

**Fix.** On a voter, a new copy must leave 64 MiB free, and four times the database; at most a quarter of the disk. Otherwise it fails as on a full disk. A copy that replaces a file, as under a new key, is exempt.
A ballast file was not built: once it is given up, the next copy can take its room.

**Test.** `TestEtcdStartsOnDisksThatSnapshotsHaveFilled`.

**Cost.** A voter stores that much less. If other programs fill its disk, an operator must still free some of what they wrote.

**Second reading.** A tester's etcd came back from the same case. Refreshes still fail until the garbage goes, after ten minutes.

**A regression, mended.** [C5](bug-c5-copy-rebuilt-uncompressed.md)'s reproduction failed in the last check: the reserve was also kept on a disk that held only snapshots, so a lost copy did not fit there again.
It now applies only to the voter's own file system (`TestVoterReservesRoomOnlyOnItsOwnDisk`, which fails without that). On a disk that they share, a lost copy that had lain within the reserve must go to another node.
Another tester then saw C5's reproduction pass, and etcd come back on full disks.
