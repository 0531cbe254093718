# J1561: a local cluster did not come up again after an early loss of power

**Found by** a model reading every write path for a missing sync.

**How it showed.** The power went seconds after `forktree up`. The next `up` failed with "cluster.json is damaged".

**Cause.** Neither that file nor the join token, under which all stored copies are encrypted, was synced.

**Fix.** Both are replaced whole and synced, by the one function that now writes all such files.

**Test.** `TestLocalClusterComesUpAgainAfterALossOfPower`.
