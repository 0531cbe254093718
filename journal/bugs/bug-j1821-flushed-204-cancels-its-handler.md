# J1821: a Go handler that flushes a 204 has its context cancelled, and its confirmed order is not saved

Found by a model testing Go functions from outside. A handler confirms an order with `WriteHeader(204)` and `Flush`, and 50 ms later
saves it by a call with `r.Context()`. The client keeps its connection. 20 of 20 calls fail with "context canceled". With 202 and
`Content-Length: 0`, all are saved. Under `net/http` the context lasts until the client leaves or the handler returns.

**Promise.** A Go function behaves as the same code does on a normal server. Contexts work, also after the answer.

**Cause.** For a status with no body, `Exchange.answerInPieces` sends the head and returns, and `relay` then closes the answer.
`wasm.stream.leave` takes that for a client that has left, and treats the handler as one that has run past its `timeout`. By reading, so it is with 304 and `HEAD`.

**Fix.** A 204 or 304 is treated as an early answer: the head leaves at once, and the handler goes on until it returns, as a stream
that holds no connection. `HEAD` still ends with its head, as the manual now says, since its handler may write without end.

**Test.** `TestHandlerGoesOnAfterAHeadWithNoBody`.

**Cost.** A client that leaves after such a head no longer cancels the handler. Only `idle_timeout` does.
