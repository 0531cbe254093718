# J260: could a child that is forked as its node dies act on zeros?

**The gap.** The kernel lets a fork go on once the node has read its event, and only then can the node put the child's userfaultfd in the anchor. If the node is killed in between, that descriptor closes, and the child may read zeros until it is killed too. This is by reading; it has not been brought about.

**Why no answer or write can be wrong.** A process's descriptors close when its last thread has ended, so no thread of the node's runs by the time that there are zeros. A cell's network is loopback alone. Each byte for a client or a host is copied by one of those threads; the BPF program only picks a listener. The cell's files are in memory and end with it, as does the node's image.

**Test.** `TestNothingThatACloneSendsLeavesWithoutItsNode` stops a node, has its clone send on an open connection, and kills the node. The host gets nothing. It passes with no change to the code, and is there for whoever would let the kernel carry a clone's bytes, which would make the gap a real one.

**What was not done.** The gap itself is still there. By reading, a second userfaultfd on each process's highest mapping would close it, since a fork waits for one event after the other. It needs a call made by ptrace in every process of every clone, past its seccomp filter, and was not tried.

**Second reading.** Listed from within a clone, of a folder and of an image, its interfaces, its writable mounts, and the sockets and pipes under `/run`, `/dev`, `/etc` and `/var`: there is only loopback, and no socket, pipe or mount that would carry a write past its node. By reading, the relay copies each byte, so none waits in a socket by reference, and a living node closes a pager only once its cell is gone. The gap itself was not brought about, and the argument stands.
