# J1723: in a cloned image with a `User`, a child cannot open its parent's `/proc/PID/fd`

Found by a model testing the fixes from outside. It is a regression. A server gives a program an open temporary file as
`/proc/<its pid>/fd/<n>`, and the program gets "permission denied". At 675cce2a it reads the file. The deploy does not notice.

**Promise.** A cloned server has the warm-up's descriptors and files, but for the listed differences.

**Cause.** Since e3e8bb55, `criu.Seclude` gave restored processes a saved group that nobody has. The kernel holds that against the
clone's other processes too.

**Fix.** That of [J1600](bug-j1600-namesake-reads-what-a-clone-runs.md). A capability that all of a clone's processes share replaces the saved group. The machine's account lacks it.

**Rejected, without building it.** The saved group could be left out on a node that lists no such account. But a number needs no entry to run processes,
and an account may come from a directory service, or be made later. Each of those would read the clone again.

**Test.** `TestChildOfAnImagesCloneOpensItsParentsDescriptor`, which fails without the fix.
