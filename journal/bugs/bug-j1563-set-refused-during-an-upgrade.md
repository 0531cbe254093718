# J1563: `set` was refused through new nodes during the upgrade from 0.3

**Found by** a model testing the operator's tools from outside.

**How it showed.** A quota could be raised through an old node, but not through an upgraded one.

**Cause.** `set` asked for the newest format, though it writes nothing that 0.3 lacks.

**Fix.** It needs only format 3, which every member that may run has.

**Test.** `TestRollbackOrSetDuringAnUpgradeEndsNoOlderMember`.
