# J610: a deploy's own copy was collected while it was being sent

**How it showed.** Found by reading, and shown with the grace period set to nothing. A deploy whose second copy took over ten minutes, as a few GB on a slow link do, lost its first copy and failed, though a transfer is allowed 15. Nothing was published, and nothing that had been was lost.

**Cause.** No revision refers to a new snapshot yet, and its grace period ran from the start of the transfer.

**Fix** (`publish/shelf.go`). The copy and its patch count as wanted for as long as the second copy is being made. The fence still guards the time from then to the commit.

**Test.** `TestCopyIsNotCollectedWhileItsDeploySendsIt` failed without it.

**Cost.** None found.

**Second reading.** A tester deployed 381 MB over a modelled link of 4 Mbit/s, with the usual grace period. The second copy took 13.5 minutes, the first was kept, and the deploy was published. Nothing was found.
