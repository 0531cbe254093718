# S8: a node in another pid namespace removed a running node's new cgroup

**Found by** a model testing ordinary servers from outside.

**How it showed.** A deploy failed with "making a cgroup: no such device" when a node under `unshare --pid` started its first server at
that moment.

**Cause.** `Sweep` judged a group's owner by the process number in its name, looked up in the sweeper's own namespace.

**Fix.** A node locks the byte of its number in the folder above its groups before it makes any, and `Sweep` removes only groups whose
byte is free. The kernel drops the lock when the node dies. The groups have a new name, so that a node of 0.3 and a later one leave
each other's alone.

**Test.** `TestOnlyGroupsOfKilledNodesAreSwept`, with a real second process in each kind of namespace. It replaces
`TestGroupsOfKilledNodesAreSwept`, which made folders by hand for numbers that no node had.

**Cost, and what failed.** Three descriptors for each node. A lock on each group was dropped, since a sweep could come between its
making and its locking. With the old name kept, a sweep beside nodes of 0.3 took 95 s, retrying on their busy groups. Empty groups that
a killed node of 0.3 left stay until its unit stops or the machine restarts.
