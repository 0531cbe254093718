# J2023: a request waits behind a handler that has sent all of its answer

Found by a model testing the gateway from outside. It is [J1916](bug-j1916-request-waits-behind-a-flushed-204.md) after a flushed answer of stated length, and after an h2c server's 204 to a POST
with a body. The connection's next request waited 8 s for that handler, and a SIGTERM dropped it.

**Cause.** The gateway kept the connection until the answer's body ended, though the client had every byte.

**Fix.** In HTTP/1 a connection that may carry another request waits 50 ms for that end. The handler then goes on apart from it.

**Test.** `TestHandlerThatGoesOnAfterAllOfItsAnswerHoldsNoConnection`.

**Cost.** A client that leaves such a connection with all of its answer no longer cancels its handler, and the instance is not idle meanwhile.
At first that went for every connection, which was [J2170](bug-j2170-client-that-left-keeps-an-instance-in-use.md).
