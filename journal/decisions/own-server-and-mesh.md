# Our HTTP/1 server and our mesh, each against the library

**The problem.** Neither had been measured alone. [The request path](request-path.md) timed the server together with two other changes, and
[the mesh](large-bodies.md) was compared only with itself. Streams were about to add code to both, and net/http has streams already.
A small request costs a node about 165 µs at 1,100 a second, and could become 5% dearer: 8 µs.

```
go test ./internal/serve/gateway -run - -bench AgainstNetHTTP -benchtime 1x -cpu 1,4
go test ./internal/peer/mesh -run - -bench AgainstHTTP2 -cpu 1,4
```

Processor time in µs, three runs in turn, on twelve reserved cores of a busy 32-core VM. A node uses one processor until its load needs more.

| A request from h2load, encoded and answered | Ours | net/http |
|---|---|---|
| 1,000 a second, one processor | 38, 38, 40 | 65, 66, 71 |
| 1,000 a second, four | 41, 39, 38 | 112, 119, 126 |
| back to back on 8 connections, one | 14, 11, 14 | 23, 18, 20 |
| the same, four | 23, 23, 23 | 34, 33, 32 |

Ours also keeps the client's account and filters the header, which net/http's handler here does not.

| A call of 1 KiB each way, both ends, no TLS | The mesh | net/http's HTTP/2 |
|---|---|---|
| one caller, one processor | 17, 17, 20 | 77, 73, 73 |
| one caller, four | 54, 55, 54 | 184, 211, 209 |
| 64 callers, one | 13, 14, 12 | 52, 60, 78 |
| 64 callers, four | 22, 22, 23 | 141, 155, 157 |

**Both stay.** With one processor, net/http would add a sixth to a request at an on-sale's rate, and HTTP/2 a third to each that is forwarded.
Neither replacement was built beyond these benchmarks, which stay in the tree. yamux was not tried.

## HTTP/2 from clients is net/http's

**Superseded** by [one-http2](one-http2.md).

Our server reads the PROXY header, shakes hands and sees the preface, and then gives net/http the connection as one in the clear. Each request has an account of
its own, for which the stream stands in for a socket, so the rules for stalled clients are written once.

It is dear. An answer must be flushed inside the handler, or a client that opens no window would hold it beyond any account. That made three writes of each.
Joining them (`cork.go`) gained a quarter by itself. On a quiet 32-core VM, with one processor:

| | Three writes | One |
|---|---|---|
| 1,000 a second | 143, 180, 187 | 106, 147, 127 |
| back to back | 72, 82, 82 | 51, 75, 52 |

So a request in HTTP/2 still costs the gateway about three times what one in HTTP/1.1 does. Much of that is hand-overs between net/http's goroutines.
