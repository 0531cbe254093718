# J860: a node whose disk hung on `open` kept its copies listed, and did not stop

**How it showed.** With one node's opens made to hang (fanotify), its copies went on counting, so none was made again, and it had not stopped 80 s after SIGTERM. Found by a tester of [J777](bug-j777-copy-on-a-failed-disk.md)'s fix.

**Cause.** The keeper's look opens the file, and nothing watched it as [the regular check](bug-j491-holder-waits-for-its-own-disk.md) is watched.
A stop waited without limit in three places that use the disk: the hand-over of copies, and the closing of the depot and of the catalog.

**Fix.** The look is watched in the same way. After 5 s the copy stops counting, and once the disk answers it is verified and counts again.
A stop leaves the hand-over behind a second after its time has ended, and each of the other two after 10 s. To them that is a crash, which they are built to outlast.

**Test.** `TestNodeWhoseOpensHangStopsCountingItsCopiesAndStops`, on real nodes. Each half was seen to fail without its fix.

**Cost.** A goroutine for each look. A disk that stalls for over 35 s costs a needless copy. An embedded etcd that takes over 10 s to close is ended as by a kill.

**Limits,** by reading. A node whose disk hangs while it starts heeds only a second signal. The kernel may keep a process that has exited until its calls to a disk return.

**A tester's try.** On four real nodes under load, all disks stalled for 42 s, and then took 6 s for each open, and no request failed. Each node then held a copy, where two had before.
Voters on loaded cores stopped in 2 s, or in 8 s beside a frozen one, as before the fix.
