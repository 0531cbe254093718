# R7: an unread upload held up other clients' requests

**Found.** By a model testing a request's way from outside.

**How it showed.** A POST of 5 KB to a Go server waited 23 s.

**Cause.** The upload had used all of a shared connection's window.

**Fix.** A connection to an h2c server carries one request at a time. See [the decision](../decisions/two-halves-of-an-exchange.md).

**Test.** `TestUnreadUploadHoldsUpNoOtherH2CRequest`.

**Cost.** A descriptor for each open stream, which the room for streams counts.
