# R24: a WebSocket lost its last bytes when the server ended first

**Found.** By a model testing a request's way from outside.

**How it showed.** The client got 2.4 of 3 MB, and the server 128 of 144 bytes.

**Cause.** The server's half-close ended both directions, and the client's next bytes then caused a reset.

**Fix.** The half-close is an early end, as in [the decision](../decisions/two-halves-of-an-exchange.md). The gateway passes it on,
and copies until the client ends too.

**Test.** `TestRequestRunsOnceAndEachHalfIsWholeOnEveryWay`.
