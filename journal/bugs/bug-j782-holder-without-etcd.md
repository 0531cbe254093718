# J782: a lost copy was not made again while the other holder lacked etcd

**How it showed.** One holder lost etcd alone, and the other was killed. A minute later there was still one copy, though three nodes had etcd and the image. Found by a tester of the core.

**Cause.** A holder made no copy that it could not list, and other nodes step in only if no listed one answers.

**Fix.** That holder makes one copy without listing it. Its node stands by like any holder, and is preferred when the catalog can be written. Letting other nodes step in was weighed: they cannot tell such a holder from one whose copy is slow, and a whole fleet would join in.

**Test.** `TestHolderWithoutEtcdStillReplacesALostCopy`. The case that first showed it was run again on real nodes, and passed.

**Cost.** A site that is cut off for over 10 s makes one more copy of each revision that it stores. That stays while the revision is kept.

**Second reading.** On real nodes a tester killed the other holder, then the node with the unlisted copy, then the holder that lacked etcd. Each time there were two copies again within 30 s, of a revision without traffic. The new test passed 40 times, and fails without the fix.
Found, in two runs of two: if the disk of the unlisted copy fails, that copy still counts, since [no keeper opens it](bug-j777-copy-on-a-failed-disk.md). It is not replaced, and `status` no longer names the revision as short of copies. A deleted file is replaced.
