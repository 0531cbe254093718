# K33: buyers got 429 while stalled clients were about to be shed

**Found.** By a model reading what [an earlier fix](bug-waiting-requests-took-the-overdraft.md) had left. It was not seen on a cluster.

**Cause.** If the search for stalled clients loses its processor, connections pile up behind its lock and fill the overdraft. A buyer
who added no bytes did not queue, and was refused at that peak. Closed connections kept their bytes while they waited, too.

**Fix.** A small request is refused only after it has had its turn at the search. A connection frees its bytes before it waits.

**Test.** `TestBuyerIsNotRefusedForStalledClientsThatAreAboutToBeShed`, which holds the lock.

**Cost.** A refusal takes the lock once more.
