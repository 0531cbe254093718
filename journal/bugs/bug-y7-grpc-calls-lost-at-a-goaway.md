# Y7: gRPC calls failed when a server retired a connection

**Found.** By a model trying other systems' bug reports, and as Z8 by one running a shop's work.

**How it showed.** With a limit on the age of connections, 21 of 16,346 calls to grpc-go got INTERNAL.

**Cause.** A streamed body could not be sent again, though the GOAWAY showed that the call had not begun.

**Fix.** A `replay` keeps what has been read until the server answers or widens the window. Past 1 MiB, a refusal is a 429 that says
that the call has not run. The same case then lost none of 45,018.

**Test.** `TestGRPCServerThatRetiresItsConnectionsRunsEachCallOnce`, `TestH2CRequestIsSentAgainOnlyIfTheServerRefusedIt`.

**Cost.** A copy of up to 1 MiB for each upload that an h2c server has yet to read. The room for streams does not count it.
