# Q2: a `scale` that failed was audited as `done`

**Found by** a model judging the promises from clients' records.

**How it showed.** `scale shop 5` at a quota of 2 exited 1, and its entry said `done`.

**Cause.** The entry went by the call's error, and a failed scale-out is an answer.

**Fix.** It takes the scale-out's outcome. A total of 0 is recorded too.

**Test.** `TestAuditLogHasTheOutcomeOfAScaleOut`.

**Cost, and what failed.** Nothing.
