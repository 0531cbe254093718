# U2: after a restore, one old disk undid every command since

**Found by** a model testing the operator's tools from outside.

**How it showed.** A voter came back on a disk from before a restore. The other two took its state.

**Cause.** The abandoned history had the same cluster ID and a higher term. The new epoch was only a record, which voters did not read.

**Fix.** Voters read the epochs from each disk, and a descendant outranks its ancestors ([histories](../decisions/catalog-histories.md)).

**Test.** `TestDiskFromBeforeARestoreUndoesNothing`.

**Cost and limits.** Until an operator has accepted a restore, nothing tells it from old disks, and the newer disk wins. What it replaces is set aside.
