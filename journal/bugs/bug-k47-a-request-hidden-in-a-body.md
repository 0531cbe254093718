# K47: a server that reads no body and ignores `Connection: close` runs a request hidden in the body

**Found.** By a model listing what the fix of E7 had left. Python's `http.server` is such a server if a handler says
`Connection: keep-alive`.

**Cause.** The server takes the unread body for its next request. One that answers first and reads on must get every byte, and looks
the same until it has them. So no rule for all servers can be right.

**Fix.** The node finds out which kind it has. Before an instance's first body that may hide a request, it sends `ready` with another
`ready` as its body. A server that answers twice gets no such body: the request fails with 502, and a stream is cut before the piece
that would complete a request line.

**Test.** `TestServerThatIgnoresCloseRunsNoHiddenRequest`, with Python: whole, streamed, and a byte at a time.

**Cost.** One more `ready` for such an instance. A server that fails the trial cannot take logs or batch requests that look like HTTP,
even in a handler that would read them properly.

**The first fix guessed.** It sent the head and one byte, and the rest only if the server read that byte before it answered. That spared
those handlers. But one that reads a part, or a server that reads ahead, looks just the same, and 3 of 3 hidden requests ran with a forged
`Forktree-Caller`. Chunks that cut each request line in two were not built: servers that need `Content-Length` get an empty body.

Open for a server that passes the trial only at `ready`. `TestServerThatObeysCloseOnlyAtReadyRunsNoHiddenRequest` is an expected failure.
