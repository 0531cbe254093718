# J170: half of Jetty's answer to a POST looked whole

**How it showed.** A handler on Jetty 9 flushed a part of its answer, and then threw. Without `Connection: close` the chunks break off, which a client sees. With it there are no chunks,
and the part looks like a whole 200. That was run against Jetty alone; a node passed such an answer on from a stand-in that does the same.

**Cause.** [E7's fix](bug-e7-body-taken-for-a-request.md) sent that header with every body. The node's check of an answer with no length shows only that the server lives.

**Fix.** The header goes only with a body in which a server could find a request: one that holds `HTTP/`, or a line that ends in `GET` and one word. If an HTTP/1.1 server answers that
with neither length nor chunks, the call gets 502 `bad_response`, and `forktree logs` says why.

**Tests.** `TestHalfAnAnswerToARequestWithABodyIsNotPassedOn`, which failed before, and `TestWhichBodiesMayHideARequest`. E7's case was run again with Python, and passed.

**Cost.** Each body is searched. Jetty cannot answer such a body, an uploaded access log for one, with more than it buffers, unless the handler sets `Content-Length`.

**Third reading.** Ran Python's and PHP's own servers, and found [J193](bug-j193-body-that-ends-in-a-request.md) and [J194](bug-j194-server-that-states-no-lengths.md), which are fixed.
