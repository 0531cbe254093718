# R10: trailers were dropped to and from an h2c server

**Found.** By a model testing a request's way from outside.

**How it showed.** A Go server found no trailer in a request that had announced one. A slow answer that stated its length lost its
trailer in HTTP/1.1.

**Cause.** The announcement was dropped as hop-by-hop, and the gateway sent chunks only for an announced trailer.

**Fix.** The announcement is passed on. After `TE: trailers`, an h2c server's streamed answer goes in chunks.

**Test.** `TestRequestRunsOnceAndEachHalfIsWholeOnEveryWay`, `TestClientThatAcceptsTrailersGetsAnH2CServersAnswerInChunks`.

**Trailers that were not announced** were still dropped after that, in two places.

- In HTTP/2, package http copies only announced names. We had thought that this took an HTTP/2 server of our own. It is enough to
  decode and encode each header on its way there (`h2rewrite.go`): every request that goes on announces one name, and all of a
  trailer's fields travel under it. A body of a stated length now waits for its stream's end, since a trailer may follow.
- A request that was read whole had no place for one. It is now treated like one that announces its trailer: a server gets both, in
  chunks, and a request to a Go function gets 400 and does not run.

One case cannot be passed on: over 1 MiB of a stated length, from HTTP/2 to a server in HTTP/1.1, which has been told the length by
then. The server does not get the last bytes, and the client gets 400. The tests are the first above, and
`TestRequestRunsAtMostOnceAndEndsWholeOrInAnErrorOnEveryWay`.

**Cost.** A second pair of header tables, for which a connection in HTTP/2 is charged 48 KiB in place of 40, and the time to code
each header twice, which was not measured. A client whose trailer a Go function silently lost now gets an error. A server that cannot
read chunks gets no body with such a trailer, as with one that is announced. A trailer of over 32 KiB in HTTP/2 resets its stream.
