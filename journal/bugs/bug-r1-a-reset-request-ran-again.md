# R1: a request that an h2c server reset ran thousands of times

**Found.** By a model testing a request's way from outside.

**How it showed.** One POST to a Node.js server that resets with PROTOCOL_ERROR ran over 7,000 times.

**Cause.** Package http's client repeats a request after that code, each time on a new connection, until the deadline.

**Fix.** Package `h2c` sends each stream once. The runtime offers a request again only after REFUSED_STREAM, or an orderly GOAWAY
that excludes it, and four times at most. See [the decision](../decisions/two-halves-of-an-exchange.md).

**Test.** `TestH2CRequestIsSentAgainOnlyIfTheServerRefusedIt`, and `TestRequestRunsOnceAndEachHalfIsWholeOnEveryWay`.
