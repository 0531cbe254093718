# R10: trailers were dropped to and from an h2c server

**Found.** By a model testing a request's way from outside.

**How it showed.** A Go server found no trailer in a request that had announced one. A slow answer that stated its length lost its
trailer in HTTP/1.1.

**Cause.** The announcement was dropped as hop-by-hop, and the gateway sent chunks only for an announced trailer.

**Fix.** The announcement is passed on. After `TE: trailers`, an h2c server's streamed answer goes in chunks.

**Test.** `TestRequestRunsOnceAndEachHalfIsWholeOnEveryWay`, `TestClientThatAcceptsTrailersGetsAnH2CServersAnswerInChunks`.

**Left.** A request's trailer that was not announced is still dropped in HTTP/2, and where the request must be whole.

Open for those. Package http copies only announced names, and has no hook for the others, so a fix needs an HTTP/2 server of our own.
A whole request states its length and has no place for a trailer. To send it in chunks would cost some servers the body, and to
refuse it would fail clients that work. `TestTrailerThatWasNotAnnouncedArrivesInHTTP2` is an expected failure.
