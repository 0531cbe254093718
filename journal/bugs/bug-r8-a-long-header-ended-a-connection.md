# R8: a long header in HTTP/2 ended its connection's other requests

**Found.** By a model testing a request's way from outside.

**How it showed.** A cookie of 40 KB ended the connection with COMPRESSION_ERROR. A path with a bare `%` was reset.

**Cause.** Package http refuses both before the gateway sees them.

**Fix.** It now reads headers of up to 128 KiB, and the gateway answers those over its own limit with 431. A connection that has
sent a header in several frames is charged for the larger buffers.

**Test.** `TestLongHeaderInHTTP2CostsOnlyItsOwnRequest`.

**Left.** A bare `%` is still reset, since package http has no hook before it parses the path:
`TestBarePercentSignInHTTP2GetsAnAnswer`. A header over the 128 KiB that the gateway announces still ends the connection.

Open for those. A fix would decode and encode every client's headers again before package http sees them. That was not built: it is a
second parser on the public port, for a request that does not run and is told so by the reset. Some limit on headers must end the
connection, since one that is not decoded leaves the shared table unknown.
