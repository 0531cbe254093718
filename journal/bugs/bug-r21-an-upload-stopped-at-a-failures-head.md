# R21: an upload to an h2c server stopped at a status of 300 or more

**Found.** By a model testing a request's way from outside.

**How it showed.** A handler that sent 409 and then read got none of 5 MB, and both sides waited for `idle_timeout`.

**Cause.** Package http's client stops sending at such a status, and tells nobody.

**Fix.** Package `h2c` sends until the server resets the stream.

**Test.** `TestRequestRunsOnceAndEachHalfIsWholeOnEveryWay`.
