# J1600: an account with the number of an image's User reads the parent, and programs that a clone runs

Open.

**Found by.** The model that fixed [K45](bug-k45-namesake-reads-a-clones-memory.md), of which it is the rest.

**How it shows.** A clone with `User: 65534` starts Python. The machine's `nobody` reads that process's environment, and reaches the
instance's files through it. By the same rule it can read the parent during the warm-up. Since 0.3, a function with secrets is refused there.

**Cause.** `exec` resets the saved group, as it does the flag that makes a process not dumpable.

**What was tried.** CRIU 3.17 fails in a user namespace. An ambient capability outlasts `exec` and keeps the account out, but servers are
promised to have none. Another effective group would break the promise that `User` holds as it is.

**Test.** `TestMachinesUserWithTheImagesNumberReadsNoClonesMemory`, whose last part is an expected failure.
