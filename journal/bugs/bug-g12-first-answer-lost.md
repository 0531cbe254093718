# G12: a new session's first statement committed, and its answer never came

**How it showed.** On busy processors, about 1 in 200 new sessions committed their first `INSERT` and never answered.

**Cause.** After a write that takes 15 ms, pgconn starts a reader of its own, which stays blocked on the socket. It took the answer that the borrower was waiting for. `clean` and `alive` got rid of that reader, and `setUp` did not.

**Fix.** Every use of pgconn on a session that will be lent ends in `session.handOver`.

**Test.** `TestSessionThatStalledInItsSetUpLeavesAnswersToItsBorrower` stalls that one write.

**Cost and limits.** One more round trip, and only after such a stall.

**Second reading.** Read the code; found nothing.
