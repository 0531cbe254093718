# K5: a backup by the recipe lacked a snapshot that its catalog names

**Found by** a model reading what the project had admitted.

**How it showed.** One function was renewed, and another deleted, between the saving of etcd and the last copying of snapshots. Neither could start after the restore.

**Cause.** Nothing told the nodes that a backup was under way.

**Fix.** The recipe begins with a mark in each node's folder of snapshots, which stops every removal. A node that cannot keep to that removes the mark first, so the recipe's last step fails. A file needs no quorum, and a lone voter is stopped during its backup. A longer grace for all would keep deleted functions' memory, and fill disks with renewals.

**Test.** `TestNoCopyIsRemovedDuringABackupUnlessItsMarkIsToo`, and on real nodes `TestBackupHoldsEveryKeptRevision`, which deletes the function halfway through the recipe.

**Cost and limits.** A backup without the mark has the former limits.
