# J490: one node's hung disk held up other nodes' deploys and repairs

**How it showed.** Five real nodes on ext4, one with its file system frozen. A deploy through another node chose it for the second copy, and waited 66 s, until the thaw. By the code it would have waited 15 minutes,
and so would a repair or a drain, with the revision on one disk meanwhile.

**Cause.** A transfer was given up only when its node stopped answering probes. This node answers them from memory.

**Fix** (`publish/replicate.go`). When a node has taken no bytes for 15 s, the next candidate is asked beside it, and the first to finish counts. Nobody is given up, since a hung disk looks like a long sync: no copy that used to succeed can fail.
A move to another site, which may have no other candidate, now ends once a listed copy has been missing for 30 s, so that its keeper can repair.

**Tests.** `TestNodesWhoseDisksHangHoldUpNoDeploy`, `TestNodeWhoseDiskHangsHoldsUpNoRepair` and `TestMoveToADiskThatHangsHoldsUpNoRepair` failed without it. `TestNodeWhoseDiskIsOnlySlowStillStoresTheCopy` guards the slow disk.

**Cost.** A sync of over 15 s starts a spare transfer, which is cancelled when the first ends. If every other site's disks stall for that long, the second copy is made in the first one's site, and moved later.

**Limits,** by reading. A deploy through the very node whose disk hangs waits for that disk; use another node. If every candidate hangs, the wait is still 15 minutes.

**Second reading.** Run: a refresh, or a deploy of a container image, still waited for the hung disk, because the patch that is sent ahead was not cancelled once another node had the copy. It now is (`TestNodeWhoseDiskHangsHoldsUpNoRefresh`, which failed first).
Read: no promise or document bounds a deploy's time, so the wait for a node's own disk breaks none; that deploy publishes nothing meanwhile, and others go on.
