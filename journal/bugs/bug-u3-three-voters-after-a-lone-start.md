# U3: going to three voters lost the catalog if a new one had run alone

**Found by** a model testing the operator's tools from outside.

**How it showed.** The change hung. The flag that the log advised then made the unused catalog of one new voter win.

**Cause.** The change wanted exactly one disk that was not empty. With the flag, the higher of two random terms won.

**Fix.** Beside a catalog that was used, one that never was counts as an empty disk, so the change needs no flag ([histories](../decisions/catalog-histories.md)).

**Test.** `TestVotersThatOnceRanAloneBecomeThreeWithTheOneThatWasUsed`.
