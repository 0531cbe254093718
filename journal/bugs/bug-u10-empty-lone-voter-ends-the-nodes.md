# U10: an empty lone voter ended the running nodes

**Found by** a model testing the operator's tools from outside.

**How it showed.** A lone voter lost its disk during its first run. The nodes exited, and it served 404.

**Cause.** It ignored a node that had its own term, and all first runs have the same.

**Fix.** It heeds any node that has seen another cluster.

**Test.** `TestLoneVoterHeedsANodeOfAnotherClusterInTheSameTerm`.
