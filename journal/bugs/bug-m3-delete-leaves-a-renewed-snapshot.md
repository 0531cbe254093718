# M3: `delete` left the snapshot from before a renewal

**Found by.** A model testing releases and renewals from outside.

**Seen.** Both of its copies were on disk 45 s later.

**Cause.** The record had forgotten it, so the tombstone did not name it.

**Fix.** The tombstone names [the outgoing snapshots](../decisions/outgoing-snapshots.md) too.

**Test.** `TestTombstoneNamesTheSnapshotFromBeforeARenewal`.
