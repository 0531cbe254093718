# J491: a node waited for its own hung disk, though another held the image

**How it showed.** Reads of one holder's stored copies were made to wait (fanotify), and the function was rolled back to a revision that was only on disks. The rollback failed after 30 s, and a `scale` to the quota ended one short,
because the planner kept a place for that node's image. The other holder was sound throughout.

**Cause.** A node that stores a snapshot loads it from its disk, and went to other nodes only after an error. A read that never ends is none.

**Fix** (`depot/hung.go`). When reads of a stored copy or patch have waited for 5 s and none has ended, they are left behind and the image comes from other holders. The copy is not counted or served meanwhile, so its keepers make another.
Once the reads end it is verified and counts again: it may be the only one. The time is counted in ticks, so that a frozen node does not blame its disk.

**Tests.** `TestImageComesFromAnotherHolderWhenTheNodesOwnDiskHangs` and `TestOnlyCopyCountsAgainOnceItsDiskWakes` failed without it. They hang the opening of the file; reads that hang were tried on real nodes only.

**Cost.** If the only reachable copy's disk stalls for over 5 s during a load, the image is given up, with any lazy clones of it, and loaded again afterwards.

**Limit,** by reading. A hung copy that its own node does not load still counts as stored, like one that rots unseen.

**Second reading.** Read: the reads that are left behind cannot write into an image that was given up or overwritten, and any read that ends resets the count, so a large image on a slow disk is not given up. The package ran three times under `-race`. No throttled disk was tried.

**The regular check.** That limit was run by a reviewer of the fix. Publishing is not affected: a node with a hung disk confirmed no copy. But a disk that hung later hung the regular check too, so its copy went on counting and was not rebuilt, as a rotten one would be.
Now a check that has had no answer from the disk for 5 s stops the copy from counting (`checkCopy`). The other listed node then finds it lacking, and after 30 s makes one elsewhere (`TestNodeWhoseDiskHangsHoldsUpNoRepair`).
The check is not left behind as a load is: it begins with a sync, which a busy disk may take long over every time, and such a copy would then never count. It counts again when a check succeeds.
`TestCopyWhoseCheckHangsStopsCounting` failed without this. No real disk was made to hang for it.

A disk that stalls for over 35 s during a check costs a needless copy. One that hangs while nothing reads it is noticed at the next check, six hours apart on average, just as rot is.

**Second reading.** A tester ran the regular check's fix on real nodes, with one holder's reads made to wait (fanotify). `status` named both short revisions within 8 s, both were rebuilt elsewhere after 30 s, and a rollback and a deploy worked.
The test is stricter than it was: it is no longer an expected failure, and the copy must count again. It passed eight times.
