# J1201: a fetch that waited for its turn was lost after one hang-up

**Found by** a full run under the race detector, where `TestStatusSaysHowMuchOfTheWorkingSetIsMissing` failed with "no reachable node has
the missing chunks". A model had just got the same from `TestSlowFaultsStartACloneOnlyIfAskedTo`, by stopping its process for 2.3 s at a time.

**Cause.** Both tests have a parent hold its streams, as the lab's policy `doubling` does. No shipped node does so. Such a parent accepts a
child and offers nothing until its turn. A starved child is silent for 2 s, so the parent hangs up. The child's search then found that same parent,
saw no offer and left it. The whole wait had counted as time with nothing on offer, so the image was lost at once.

**Fix.** For a patient fetch, a wait at its parent no longer counts towards that verdict, and it keeps its own parent when the search finds it
again. It still ends after 25 s without a chunk. Other fetches are unchanged, and so are both tests.

**Test.** `TestPatientFetchOutlastsHangUpsWhileItWaitsForItsTurn`, with a case for each half. Both failed before.
