# J1026: a Go function's POST that cannot be rewound reaches its host hundreds of times if that resets it with PROTOCOL_ERROR

Found by a model testing programs and connectors from outside.

**How it showed.** A host in Node.js speaks HTTP/2 over TLS. It reads each request, records it, and closes the stream with PROTOCOL_ERROR. A handler passes its own
request's body on, with `(&http.Client{Timeout: 2 * time.Second}).Post(address, "text/plain", r.Body)`. As an ordinary program it reaches the host once, and gets
"cannot retry". As a Go function it reached the host 374 and 884 times in two runs, and then timed out. With INTERNAL_ERROR both reach it once.

**The promise.** A Go function behaves as the same code does on a normal server, but for the listed differences.

**Cause.** `Rules.prepare` (internal/runtime/outbound) gives every request a `GetBody`. `limitsOf` (sdk/settings_wasip1.go) asks for `abi.NoRewind` only if the
request is idempotent, which is the rule of HTTP/1.1. In HTTP/2, net/http sends any request that it can rewind again after that reset, whatever its method.

**Fix.** Every body that the function cannot rewind is marked so. Such a POST can now fail where a normal server's would, and the node
used to send it again. A function gets the fix when it is next built.

**Test.** `TestPostThatCannotBeRewoundIsSentOnceInHTTP2`.
