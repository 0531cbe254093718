# K45: an account with the number of an image's User read its clones' memory

**Found by.** The threat model admitted it, after [J264](bug-j264-machines-user-of-the-same-number.md).

**How it showed.** With `User: 65534` and no listed secrets, the machine's `nobody` opened a clone's `mem`, `environ` and `root` in `/proc`.

**Cause.** The kernel allows that if the real, effective and saved user and group of the process are all the reader's own.

**Fix.** As a node unpacks such a checkpoint, it gives each thread a saved group that nobody has. `getgid` and `getegid` are unchanged, and
no capability is needed. The snapshot is unchanged too, so revisions of earlier releases are covered.
[J1600](bug-j1600-namesake-reads-what-a-clone-runs.md) was left, and its fix has replaced the saved group.

**Test.** `TestMachinesUserWithTheImagesNumberReadsNoClonesMemory`.

**Cost.** The processes of such a clone cannot read those files of each other either.
