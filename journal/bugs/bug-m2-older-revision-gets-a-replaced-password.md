# M2: `traffic` and `rollback` started replicas with a replaced password

**Found by.** A model testing releases and renewals from outside.

**Seen.** 226 of 226 answers of the older revision had the former password.

**Cause.** A value counted as replaced only once a later revision had started on its successor. The main revision did not hold the
secret, so none ever did.

**Fix.** The catalog marks every rotated secret of a revision as replaced when that revision gets traffic that it did not have, or is
published. A renewal marks the other revisions too. A marked revision runs as replicas, which read the present value, and is given a
new snapshot even during a split.

**Test.** `TestRevisionThatGetsTrafficAfterARotationDoesNotStartWithTheFormerValue`.

**Cost, and what is left.** A rollback no longer gets round a wrong value; set the right one.
