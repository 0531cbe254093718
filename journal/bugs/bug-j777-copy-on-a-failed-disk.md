# J777: a copy on a failed disk counted as stored

**How it showed.** One holder's ext4 was shut down, as after a lost device. 50 s later the revision was on one disk only, `status` exited 0, and no log said anything. Found by a tester of the core.

**Cause.** The frequent look at a copy used `stat`, which the kernel answers from memory. And an error in opening a copy, unlike one in reading it, was not taken to show that it is bad.

**Fix.** That look opens the file too. An error of the disk's, or a lack of permission, withdraws the copy, and the usual repair follows. A shortage of descriptors or memory does not.

**Test.** `TestCopyThatCannotBeOpenedStopsCounting`, with a socket in place of the disk. The case that first showed it was run again on real nodes, and passed.

**Cost.** Two more system calls for each look.

**Second reading.** A tester withdrew both copies by a passing lack of permission, on real nodes, and both came back by themselves. No disk was shut down.
The look now waits if opening the file does. With one node's opens made to hang (fanotify), it went on serving and its copies were rebuilt elsewhere, but `status` showed it as unreachable and its rights as stranded. The new test passed eight times.

**Second fix.** An open can hang where `stat` does not, and then held up the node's status. Only the copy's keeper opens it now.

**Third reading.** A tester shut down a holder's file system again, and the copy was made anew. With one node's opens made to hang, `status` answered and a rollback worked. As before either fix, those copies stayed listed, and that node had not stopped 80 s after SIGTERM.
Found: the unlisted copy of [J782](bug-j782-holder-without-etcd.md) is one that no keeper opens, so it counts on a failed disk.
The changed test asks less than before, as the fix intends: the keeper's look must find the damage, and a probe need not. It passed ten times, and fails if that look does not open the file.

**Third fix.** The keeper of a copy that is not listed, such as [J782](bug-j782-holder-without-etcd.md)'s, opens it too (`TestUnlistedCopyThatCannotBeOpenedStopsCounting`). The tester's case then held on real nodes.

**Fourth reading.** A tester shut down the file system of an unlisted copy on real nodes, and the copy was made anew. An open that hangs there was only read, and nothing was found. The new test passed 15 times under load.

The open that hangs is [J860](bug-j860-open-that-hangs.md).
