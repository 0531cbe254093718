# M10: a renewal was published though its statement had failed

**Found by.** A model testing releases and renewals from outside.

**Seen.** A Go function's `SELECT` in `init` timed out on a lock. The renewal was published, and clones answered from an empty list.

**Cause.** Only the node's own errors counted. PostgreSQL's were passed on unread.

**Fix.** The answers of a starting instance are read for errors, which go into [the record of a
start](../decisions/evidence-for-unwatched-starts.md).

**Test.** `TestStatementThatFailsAtStartUpIsOnRecord`, `TestStartIsJudgedAgainstTheOneBefore`.

**Cost, and what is left.** An error that the program handles, and that its deploy did not meet, also fails the renewal.
