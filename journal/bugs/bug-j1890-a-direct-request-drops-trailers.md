# J1890: a direct request dropped trailers

**Found.** By a model that took the conformance test to every way in.

**How it showed.** A direct request ran without its trailer, and a Go function's answer to one came without its own. Both looked whole.

**Cause.** Direct requests are whole, and have no place for a trailer. Only a server's answer was checked for one.

**Fix.** The request gets 400 and does not run, and the answer becomes a 502, as a server's does.

**Test.** `TestRequestRunsAtMostOnceAndEndsWholeOrInAnErrorOnEveryWay`.

**Cost.** Such requests used to seem to succeed. A Go function's page of metrics may have no trailer either.
