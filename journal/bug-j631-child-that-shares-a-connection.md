# J631: a child that shares its parent's connection fails in clones (open)

**Seen.** A parent checks its connection before each use, and a forked child uses the same one unchecked while the parent waits. Since [J453](bug-j453-connection-inherited-by-a-child.md) that deploys, and the child's query fails in a clone.

**Not fixed, and no code was tried.** If the sample does not reach the child, it has done just what the idle child of J453 has, which must deploy.
J453's fix stays: pools of processes are usual, while sharing a connection breaks under TLS or with two requests at once, and gives a failed call here.

**Test.** `TestChildThatUsesAnInheritedConnectionIsRefusedOrAnswered`, expected to fail.
