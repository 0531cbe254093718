# R9: an early answer cut the upload

**Found.** By a model testing a request's way from outside.

**How it showed.** A Node.js server that answers 202 and reads on got 65,535 of 5,000,000 bytes, with a clean end.

**Cause.** At every hop the answer's end ended the exchange.

**Fix.** An exchange is over when both halves are; see [the decision](../decisions/two-halves-of-an-exchange.md). Node.js in
HTTP/1.1 is no longer told `Connection: close`, on which it stops reading after its answer.

**Test.** `TestRequestRunsOnceAndEachHalfIsWholeOnEveryWay`. It also showed that an early 204 in HTTP/2 was reset, since even an
empty write fails after that status. That is fixed too.

**Cost.** An answer that is whole before its request waits up to 100 ms, and the request keeps its place until the upload ends.

**Left.** An upload that fails after the answer is reset with CANCEL. What a server's library tells its handler of that is
the library's matter.
