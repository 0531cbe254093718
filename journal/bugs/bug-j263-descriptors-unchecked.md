# J263: nothing checked a clone's descriptors and mappings

**Cause.** [H2](bug-h2-root-follows-link.md) closed the known way to have CRIU open another file than the parent's. Any other would have gone unseen.

**Fix.** At the checkpoint the node notes what the kernel says of each process: its program and folders, each descriptor's name and access, and each mapped file's name, addresses, offset and access. It reads the same of every clone before that runs, and kills one that has more, less or another.

**Test.** `TestCloneThatIsGivenAnotherFileThanItsParentsNeverRuns` changes a checkpoint, so that CRIU opens another file, or the same for writing. `TestClonesKeepFilesOfEveryKindThatTheirParentHeld` is for harmless servers.

**Cost and limits.** Two calls for each descriptor and a read of each process's map, in every clone. A checkpoint has one more field, and an older one is restored unchecked. Pipes, sockets and deleted files are new in each clone, and are compared only by kind.

**Second reading.** Cloned 45 harmless servers from folders and images, with deleted, replaced and oddly named files, terminals, watches and workers, and snapshots from 1cf09d3 and a99c5b9: the check killed none. It did kill every clone on a node that reaches the same file under `/opt` or `/usr` by a link which the parent's node had not. The node's own links there are now followed (`TestCloneRunsOnANodeThatHasItsRuntimeBehindALink`).

**Third reading.** The test of a runtime behind a link was run and passed. By reading, only names in the node's read-only folders are followed, and only to such folders, so a server's own link excuses nothing.
