# U6: one voter with a full disk kept the cluster from starting

**Found by** a model testing the operator's tools from outside.

**How it showed.** After a restart of all nodes, a voter on a full ext4 disk exited at each start. The other two waited for its disk.

**Cause.** It made the folder for its sockets anew before it answered anyone.

**Fix.** A voter writes nothing until it installs a state, which it tries again until it works. It lets the others read its disk meanwhile, and its node serves.

**Test.** `TestVoterThatCannotWriteLetsTheOthersStart`.
