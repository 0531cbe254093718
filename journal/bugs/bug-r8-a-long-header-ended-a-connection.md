# R8: a long header in HTTP/2 ended its connection's other requests

**Found.** By a model testing a request's way from outside.

**How it showed.** A cookie of 40 KB ended the connection with COMPRESSION_ERROR. A path with a bare `%` was reset.

**Cause.** Package http refuses both before the gateway sees them.

**Fix.** It now reads headers of up to 128 KiB, and the gateway answers those over its own limit with 431. A connection that has
sent a header in several frames is charged for the larger buffers.

**Test.** `TestLongHeaderInHTTP2CostsOnlyItsOwnRequest`.

**The bare `%`** was still reset after that, since package http has no hook before it parses the path. The rewriter that
[trailers needed](bug-r10-trailers-dropped-with-h2c.md) now hands it the path as a query, which it does not check, and the function gets the
path as it does in HTTP/1. Tests: `TestBarePercentSignInHTTP2ReachesTheFunction`, `TestFaultyHeaderInHTTP2CostsWhatTheProtocolSays`.

**The bound.** A client that goes over the 128 KiB which the gateway announces can still lose its own connection. Some bound must do
that: no other frame may pass while a header is sent, and one that is not decoded leaves the shared table unknown.
