# A container's wall

**Problem.** All functions were one user, nearly every system call was allowed, and memory was only [added up from outside](restored-state.md). Files in flight in a
socket escaped that count without any bound.

Figures are from a 32-core VM with a load of about 100, three runs each.

## Cgroups

runc's `cgroups` library writes the limits in both versions. Its `Apply` is not used: in version 2 it enables controllers in every group above the node's. `libcontainer` as a
whole would start each clone through `runc init`, and restore it by its own way, which has no place for our pager.

| A short program's life (`BenchmarkStart`, version 1) | ms |
|---|---|
| in no group | 2.4 to 4.0 |
| **started in a new one** | 4.4 to 5.2 |
| moved to a new one afterwards | 3.5 to 5.7 |

The guess was that moving would cost tens of milliseconds, for the kernel's global lock. It did not show here. Starting inside was kept because nothing runs outside the group meanwhile.

Groups lie directly beneath the node's. In a common parent, all instances together would weigh as one thread beside the node's.

The warden's own count stays. It sees pages that are shared with the snapshot, it ends the whole instance with a clear reason, and under version 2 a node that shares its group with
other processes can have no cgroups. A killed node leaves empty groups, which the next one removes, as `forktree down` does.

That VM has its controllers in version 1. Version 2 was tried by running the package's tests under QEMU on Debian's Linux 6.1: in the root group, alone in a group, and beside a
stranger, where it declined as it should. No clone has been run under version 2.

## Seccomp

The profile is Docker's, from its Go module, so it follows theirs. Our own assembler compiles it: libseccomp needs cgo and a library on each node, and one comparison for each of 300 calls would be
compiled again for every clone. With neighbouring calls merged it has about 330 instructions, and installing it takes 1.3 to 1.6 ms against 0.4 for four rules.

## Users

A function's user is a hash of its name, among 267 million. Numbers from etcd could not collide, but would have to be given out before a deploy and taken back after a delete, and
would differ between clusters. An image's own `User` is kept, since programs look themselves up; mapping it would take a user namespace, which was not tried.
