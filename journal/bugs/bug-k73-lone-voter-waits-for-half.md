# K73: a lone voter on an old disk goes on although a member knows better

Open. Found by a model reading what the project had admitted.

**How it shows.** Half of the members vouch for an old disk, and the one that has seen later commands is refused when it comes.

**Cause.** Waiting for only half is a [choice for availability](bug-j101-lone-voter-wholly-old.md).

**What failed.** Waiting for every listed member was built, and taken out again. `TestNamedTokensWithoutEtcd` then failed. It requires a lone voter
to come back after a restart of all, with one member lost for good and no flag. The voter cannot tell that member from a witness.

**Test.** `TestLoneVoterOnAnOldDiskWaitsForTheOneMemberThatKnowsBetter` is an expected failure.
