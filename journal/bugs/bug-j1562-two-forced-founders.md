# J1562: two empty voters that were forced together never had a quorum

**Found by** a model testing the operator's tools from outside.

**How it showed.** With the third voter down, two with wiped disks were started together with `--recover-catalog`. Neither became ready.

**Cause.** Each read the other's empty disk, and founded a catalog of its own.

**Fix.** A forced voter waits 3 s for each voter before it in the list, and joins the catalog that it finds meanwhile.

**Test.** `TestTwoEmptyVotersThatAreForcedTogetherFoundOneCatalog`.

**Limit.** Two starts that are just 3 s apart, the later voter first, can still collide. Starting one again with the flag settles it.
