# An exchange has two halves, and HTTP/2 has a client of our own

**Problem.** The answer's end ended the request ([R9](../bugs/bug-r9-an-early-answer-cut-the-upload.md)). Package http's client
repeated what had run ([R1](../bugs/bug-r1-a-reset-request-ran-again.md)), could not repeat what had not
([Y7](../bugs/bug-y7-grpc-calls-lost-at-a-goaway.md)), and put different clients on one connection
([R7](../bugs/bug-r7-an-unread-upload-held-up-others.md)). The options were weighed by reading. Only the chosen ones were built,
and their speed was not measured.

## When an exchange is over

| Option | Verdict |
|---|---|
| Hold the answer's end back until the upload has ended | A client that waits for that end before it ends its request would hang. A WebSocket's half-close could not pass. |
| End the answer, and let the upload live on by itself | The lane, the instance's count of requests, the mesh's call and the drain would each need a second lifetime. |
| **`exchange.EarlyEnd`: the answer's body says that it is whole, and stays open until the request has ended** | Chosen. All that waits for a body's close stays right. Only the runtime, the mesh and the gateway's writer know of it. |

In HTTP/1.1 the client has its whole answer at once. Package http's server cannot end an answer in HTTP/2 while it reads on, so
there the end follows the upload. A client that has stopped sending is waited for 0.5 s after a refusal, and 10 s after a success.
gRPC's status ends a call both ways, as its protocol says.

## The client for h2c servers

| Option | Verdict |
|---|---|
| `http.Transport` without `GetBody` | It still repeats a request that has no body, and loses more at a GOAWAY. |
| `http.ClientConn` | It repeats nothing, but stops an upload at a status of 300, and fails a 304 that states a length. |
| **Package `h2c`, on `http2.Framer`, with one request at a time on a connection** | Chosen. It needs no scheduler, and no limit of a connection's is shared. |

It costs a connection for each open stream, as HTTP/1.1 does. Idle ones are kept, up to `concurrency` and eight more.

**A wrong guess.** The first test of early answers failed for Node.js in HTTP/1.1 though all bytes arrived. Node.js itself throws
away a body of which the handler has read nothing by the end of its answer.
