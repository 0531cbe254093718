# M6: the cluster kept one revision fewer than the manual said

**Found by.** A model testing releases and renewals from outside.

**Seen.** After four deploys, `rollback shop 1` found no stored revision.

**Cause.** The rollback's revision was counted as one of the two spares.

**Fix.** It is left out of that count. Four tests that had the smaller number built in now have the documented one.

**Test.** `TestTwoSparesAreKeptBesideTheWayBack`.

**Cost, and what is left.** Each function keeps two more stored copies.
