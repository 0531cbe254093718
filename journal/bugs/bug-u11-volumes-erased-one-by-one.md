# U11: true disks were erased as they were brought back

**Found by** a model testing the operator's tools from outside.

**How it showed.** Three voters started without their volumes and founded a catalog. Each volume was then mounted in turn, and overwritten.

**Cause.** A voter took any quorum's state without a look at its own disk.

**Fix.** Only a descendant replaces a catalog that was used. The voter waits and says what each holds, and starts once a second true disk is back ([histories](../decisions/catalog-histories.md)).

**Test.** `TestTwoVotersWithAnotherCatalogReplaceTheThirdsOnlyOnAnOperatorsWord`, which also takes the way back.
