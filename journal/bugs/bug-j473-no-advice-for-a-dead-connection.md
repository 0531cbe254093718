# J473: a sample that failed on a dead connection got no advice

**Showed.** Sequel without its validator, and go-redis under TLS, were rightly refused, but only with "it was answered with 500".

**Cause.** The advice came from a check that runs after the sample has succeeded.

**Fix.** If a trial clone's sample fails and the parent held connections, the error names their hosts and says what to change.

**Test.** `TestSampleThatFailsOnADeadConnectionSaysWhatToChange`, which also follows the advice.

**What failed.** The advice first offered more retries too. With twenty, go-redis ran past the request's timeout, so that was taken out. A new client in `before_checkpoint` works.

**Second reading.** Only read, and its test run. The advice changes no verdict.
