# R22: an h2c server's 304 with a length became a 502

**Found.** By a model testing a request's way from outside.

**How it showed.** 10 of 10 such answers did.

**Cause.** Package http's client expects the stated bytes whatever the status.

**Fix.** Package `h2c` expects no body after HEAD, 204 or 304.

**Test.** `TestRequestRunsOnceAndEachHalfIsWholeOnEveryWay`.
