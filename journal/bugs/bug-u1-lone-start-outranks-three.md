# U1: a voter that ran alone overwrote the true disks

**Found by** a model testing the operator's tools from outside.

**How it showed.** The founding voter was put back on a disk from its time as the lone voter, and started alone once. At the next restart both other voters took its empty catalog.

**Cause.** Disks were ranked by raft term, and a lone voter raises its term at each start.

**Fix.** Logs are compared only within one of the [histories](../decisions/catalog-histories.md). A disk of one voter never outranks one of three, and a catalog that was never used counts as an empty disk.

**Test.** `TestFormerLoneVoterThatRanAloneAgainOutranksNobody`.
