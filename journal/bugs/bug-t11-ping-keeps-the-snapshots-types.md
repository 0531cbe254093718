# T11: a clone that pinged first kept the column types of its snapshot

**Found by** a model testing Go functions and their connectors from outside.

**How it showed.** 10 of 10 sales of 19.99 were stored as 19 by clones that started after the column was widened.

**Cause.** The cache was emptied once in each new instance, but not while a loan was open, and a ping opens one.

**Fix.** That of [T1](bug-t1-descriptions-outlive-the-schema.md). The code that noticed a new instance is gone.

**Test.** `TestWritesFollowAWidenedColumn`, "after a ping".

**Cost, and what failed.** Nothing more.
