# M4: a split bounded all bodies at 1 MiB

**Found by.** A model testing releases and renewals from outside.

**Seen.** With no `max_body_kb` on one side and 4096 on the other, uploads of 2 MiB got 413.

**Cause.** The lower number was taken, though the default stands for no bound.

**Fix.** Only limits that were set are compared.

**Test.** `TestSplitTakesTheLowestBoundOnBodiesThatWasSet`.
