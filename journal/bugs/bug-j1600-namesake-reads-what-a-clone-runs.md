# J1600: an account with the number of an image's User reads the parent, and programs that a clone runs

**Found by.** The model that fixed [K45](bug-k45-namesake-reads-a-clones-memory.md), of which it is the rest.

**How it shows.** A clone with `User: 65534` starts Python. The machine's `nobody` reads that process's environment, and reaches the
instance's files through it. By the same rule it can read the parent during the warm-up. Since 0.3, a function with secrets is refused there.

**Cause.** `exec` resets the saved group, as it does the flag that makes a process not dumpable.

**What was tried.** CRIU 3.17 fails in a user namespace. An ambient capability outlasts `exec` and keeps the account out, but servers were
promised to have none. Another effective group would break the promise that `User` holds as it is.

**Fix.** The ambient capability after all, but one that can do nothing: `CAP_SYS_PACCT` permits only `acct`, which the seccomp filter refuses. It replaces the
saved group. The launcher gives it to the parent. A node writes it into each thread's record as it unpacks a checkpoint, and starts CRIU with it in the ambient set,
which CRIU 3.17 does not restore but passes on. On three real nodes, 0.3's snapshot was cloned with it after an upgrade.
A node of 0.3 would refuse a new snapshot, but nothing is published while one is left.

**Tests.** `TestMachinesUserWithTheImagesNumberReadsNoClonesMemory`, whose last part fails without the fix, and
`TestCapabilityOfAnImagesParentAndClonesPermitsNothing`.

**Cost.** The promise of no capabilities now has this exception. A process that drops its capabilities is open to the account again, which the saved group
had prevented for a restored one. So the refusal of secrets on such a node stays. CRIU 4, which restores the ambient set itself, was not run.
