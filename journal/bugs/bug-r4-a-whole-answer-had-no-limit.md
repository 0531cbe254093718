# R4: `max_body_kb` did not bound a whole answer

**Found.** By a model testing a request's way from outside.

**How it showed.** With a limit of 16 KB, answers of 1 MB passed.

**Cause.** Only streamed answers were checked.

**Fix.** `passOn` checks whole ones by the same rule.

**Test.** `TestLimitThatAManifestSetsBoundsAWholeAnswer`.
