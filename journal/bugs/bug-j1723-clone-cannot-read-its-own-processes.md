# J1723: in a cloned image with a `User`, a child cannot open its parent's `/proc/PID/fd`

Open. Found by a model testing the fixes from outside. It is a regression. A server gives a program an open temporary file as
`/proc/<its pid>/fd/<n>`, and the program gets "permission denied". At 675cce2a it reads the file. The deploy does not notice.

**Promise.** A cloned server has the warm-up's descriptors and files, but for the listed differences.

**Cause.** Since e3e8bb55, `criu.Seclude` gives restored processes a saved group that nobody has. The kernel holds that against the
clone's other processes too.

**Why it stays.** A program that the clone has started and the machine's account have the same ids, so the kernel cannot let in only
one of them. Undoing K45's fix would open buyers' data to that account again, which is worse. A descriptor that is inherited works.

**Rejected, without building it.** The saved group could be left out on a node that lists no such account. But a number needs no entry to run processes,
and an account may come from a directory service, or be made later. Each of those would read the clone again.

**Test.** `TestChildOfAnImagesCloneOpensItsParentsDescriptor`, an expected failure.
