# H12: clones shared locks on the function's files

**Seen.** A server that takes `flock` on its own script had one clone on each node.

**Cause.** All of a node's clones had the same inodes for `/app`.

**Fix.** Each clone has an overlay on `/app`, whose inodes hold its locks. That also serves snapshots from before, and locks that are taken later.
An exclusive lock on a file of the node's, such as one under `/usr`, refuses the deploy.

**Test.** `TestClonesOnOneNodeHaveLocksOfTheirOwn`.

**Cost, and what is left.** Two more mounts for each clone, and nodes need overlayfs for folders too. A lock that a clone first takes on a node's file is still shared, as between processes of one machine.
A clone's start showed no difference beyond the noise: medians of 50 and 65 ms, without and with a host, against 59 and 65 before (41 starts each, on a busy machine).

**Second reading.** Ran the reproduction, and a server with shared locks, inotify watches and an open listing on `/app`. The overlay gave files inode numbers above 2^63, which are all equal as floats, the form in which Node.js has them. It now has `xino=off` (`TestFilesOfTheFolderHaveInodeNumbersThatAFloatTellsApart`); an image's root has had `xino=on` all along, and was left so (known issue J203).
