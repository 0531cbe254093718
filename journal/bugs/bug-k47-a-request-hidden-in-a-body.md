# K47: a server that reads no body and ignores `Connection: close` runs a request hidden in the body

**Found.** By a model listing what the fix of E7 had left. Python's `http.server` is such a server if a handler says
`Connection: keep-alive`.

**Cause.** The server takes the unread body for its next request. One that answers first and reads on must get every byte, and looks
the same until it has them. So no rule for all servers can be right.

**Fix.** The node finds out which kind it has. Before an instance's first body that may hide a request, it sends `ready` with another
`ready` as its body. A server that answers twice is from then on sent such a request's head alone, and then one byte. It gets the
rest only if it reads that byte before it begins to answer. Otherwise a status of 400 or more is passed on, and any other becomes a
502, since it may confirm a body that never arrived.

**Test.** `TestServerThatReadsNoBodyAndIgnoresCloseRunsNoHiddenRequest`, with Python. Without the fix it ran four hidden requests.

**Cost.** One more `ready` for such an instance. A server that fails the trial cannot answer such a request before it reads.

Open for a handler that reads a part of the body and leaves the rest, for a server that reads ahead while its handler is at work, and
for one that passes the trial only at `ready`. The first two read before they answer, just as a handler does that wants all of it.
`TestServerThatReadsPartOfABodyAndIgnoresCloseRunsNoHiddenRequest` is an expected failure.

| For those, weighed and not built | Why not |
|---|---|
| Send the body in chunks, cut so that no request line is whole | Servers that need `Content-Length`, as this one does, get an empty body. |
| Refuse bodies that look like HTTP | Refuses logs and batch requests that the same server's other handlers read properly. |
