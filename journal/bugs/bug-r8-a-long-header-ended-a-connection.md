# R8: a long header in HTTP/2 ended its connection's other requests

**Found.** By a model testing a request's way from outside.

**How it showed.** A cookie of 40 KB ended the connection with COMPRESSION_ERROR. A path with a bare `%` was reset.

**Cause.** Package http refuses both before the gateway sees them.

**Fix.** It now reads headers of up to 128 KiB, and the gateway answers those over its own limit with 431. A connection that has
sent a header in several frames is charged for the larger buffers.

**Test.** `TestLongHeaderInHTTP2CostsOnlyItsOwnRequest`.

**Left.** A bare `%` is still reset, since package http has no hook before it parses the path:
`TestBarePercentSignInHTTP2GetsAnAnswer`. A header over the 128 KiB that the gateway announces still ends the connection.
