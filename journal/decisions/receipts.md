# Receipts: using a connection again, safely

**Problem.** After [K22](../bugs/bug-k22-a-kept-connection-cost-the-next-buyer.md) each request had a connection of its own. That adds 350 to 450 µs of CPU,
which fills the cores in a sale. Each hand-over then waits for a core with the lane held. `onsale-16` lost 10 to 40% in Node.js and 25 to 42% in Java,
and 0 and 0.22% with the unsafe [kept connections](kept-connections.md).

**Roofline.** 96 lanes at 18,000 requests a second allow 5.33 ms in a lane, of which the handler takes 3. 32 cores allow 1,778 µs of CPU.

## Options

Prototypes, on six nodes and eight cores of a busy Xeon, one request at a time. Every run is listed.

| Lost, % | Node.js | Java | Safe |
|---|---|---|---|
| A connection for each request | 18.9, 18.9, 7.4, 5.0 | 6.6, 2.9, 4.1 | yes |
| The same, opened ahead | 1.6, 8.7 | 6.0, 3.0 | yes |
| An id that comes back | 0, 0, 0 | 0, 0, 0 | no |
| A receipt, after moving the socket to new objects | 0, 3.3, 6.1, 4.5, 0 | 0, 0, 0.04, 0 | but for Jetty's `EndPoint` |
| **A receipt, after revoking a view of the socket** | 0.7, 0, 0.3 | | but for Node.js's `connection` event |

## What was built

An answer says `Forktree-Answers: ID; receipt`, and the id and a newline follow its last byte. The node uses a connection again only if exactly
that has come. It never waits, so a lane whose receipts come late alternates between two connections.

The promise in the header keeps the node from holding connections of servers that send none, such as older snapshots. An older node takes it for another id, and closes.

| Server | Why the handler cannot reach the socket | The receipt goes |
|---|---|---|
| Node.js | It has a view, with listeners and properties of its own. So have the program's `connection` listeners, anew for each request. A use that cannot be taken back, such as `pipe`, gets the socket, and the node no receipt | in the answer's last write |
| Jetty 9 | Each request has a new `HttpConnection`, built on a proxy of the `EndPoint` | before the next connection reads, if no call through the proxy is under way |
| Tomcat | Its objects belong to no connection, and are taken from the handler | after `endRequest`, with no error |
| The JDK's | Each request has its own objects, whose streams stay closed | when the handler has returned, if its answer has ended |

`TestWhatCarelessHandlersCostTheNextBuyers` has the next order set off each fault between its own head and body, on one lane and on eight.
By hand, Express 4 and 5, Fastify, Koa, Next.js 14 and `ws` worked, and only requests that they refused as malformed got no receipt. So it was in Node.js 24, but for Next.js, which was not tried there.

- **A receipt could complete a short body.** With `Content-Length: 5` and two bytes written, the buyer would get three of the id. So the agents count.
- **A receipt went to another buyer's connection.** At first Jetty's followed the switch to the next `HttpConnection`. If the node had closed by then, that one
  cancelled the key and closed. JDK 17's selector then frees the descriptor without waiting for a write that does not block, and the next accepted socket gets its number.
  It failed 2 of about 70 warm-ups, and could have put the id into an answer's body. Half a million plain requests did not show it; short warm-ups did. After the fix, none of 137 failed.
  The receipt now goes before the switch (`TestJettySendsItsReceiptBeforeItReadsAgain`). Tomcat does not read meanwhile, and the JDK's server closes in blocking mode.
- **A view must close.** Programs free things on their socket's `close`. The prototype dropped those listeners.
- **A renewed Jetty connection made a cache of 16 KB** for fields, which a clone first has to fault in. It now has none.

`FORKTREE_KEEP_ALIVE: on` still trusts an id alone, since that was documented. It changes nothing for a server that sends receipts.

## The node's side

The least is a write, a read and the wait between them. A kept connection now takes those, one look before the write, and the read that Go tries
before it waits. None of them wakes Go's monitor thread. Package http's reader was a third of this side's profile, and invented a `Cache-Control`, so
a head is read by 150 lines of our own, which a fuzz test holds to package http's framing. A request makes 17 allocations here.

For servers with no receipts, µs in the lane, means of 2,000 requests in turn:

| Five cores / one core | gunicorn | Puma | Node.js, `off` |
|---|---|---|---|
| A plain connection | 311 / 447 | 330 / 350 | 284 / 390 |
| The handshake's last packet waits for the request (88d9a46e, removed in 6128b661) | 337 / 465 | 342 / 367 | 298 / 389 |
| The same, and **closed outside the lane** | 299 / 419 | 309 / 337 | 258 / 331 |

Connecting stays in the lane. A connection that is opened ahead saves no CPU, and a server with one worker would wait on it while a probe or a hook waits behind.

## At full size

`forktree-lab bench scenarios/onsale-16.yaml --standby on --runtime R`, on quiet 32-core EPYC machines, with a new seed for each run.

| Lost, % | Node.js | Java | CPU in µs, nodes + servers |
|---|---|---|---|
| Receipts alone (a7c0f4e6) | 0.49, 0, 0.68 | 13.3, 0, 0.54 | 517 + 864, and 526 + 825 |
| With the node's side, no cache in Jetty, and other changes to starts and admission (1afaec95) | 0, 0, 0 | 1.33, 0, 0 | 388 + 788, and 410 + 712 |
| With Jetty's receipt before the switch (9857ae81) | | 11.9, 0.16 | 384 + 634 in the second |

CPU is the median. The p99 of the second row was 37 to 58 ms in Node.js, and 61 to 176 in Java. Each row's worst Java run was the first on its machine, and the host withheld 61 s
of CPU from the last. In those a clone took 347 to 757 ms to answer, where later runs' took 77 to 177, and the kernel's part of a server's time was half as much again.
**So Java misses the worst case of 1% on a fresh machine.** We guess that the host must first supply the memory that clones touch. The rows are from different machines, and the changes between them were not measured
one by one. A node's threads take 3.9 turns on a core for a request where they took 6, and Jetty makes 7 page faults where it made 11.

## Open

- A 103 is passed on only in HTTP/2, and dropped if the client's connection is behind, so that it holds no lane. Many clients in HTTP/1.1 would take it for the answer.
- A body that is shorter than it says ends its connection in Node.js, by the agent. A server that keeps the connection open is waited for until `idle_timeout`.
- Jetty 10 and later, Undertow and Netty send no receipts. Nor does a handler of the JDK's server that answers from another thread after it has returned.

## Wrong guesses

- **That the node needed the scheduler's favour.** Its threads wait 1.2 to 1.9 ms for a core in each request, the servers' about 0.5. In one run at 22,000 requests a second
  the settings changed each second, in turn: short turns, six times the weight, four processors, and yielding to the lane's next request. Each gave 21,700 to 22,000 in Node.js
  and 21,400 to 21,800 in Java, as did none. The plateau has room, and what is lost is lost in the ramp.
- **That one wake-up less would show.** A server that accepts while the node still writes loses no time by it.

## A leak that no socket showed

A tester's login middleware called `AsyncLocalStorage.enterWith`, and the next buyer on that connection, who was anonymous, had the same identity:
50 of 50, in replicas and clones. Node.js 20 has one asynchronous resource for all of a connection's requests, so properties of that
resource and maps keyed by its id leaked too. We had looked only at ways to reach the socket.

Putting the resource's properties back before each request was written first, and dropped unrun. It does not cover the ids, and it would have given every request the first
one's store, if a tracer sets that before the agent looks. Now each request's handler and its body's events run in an `AsyncResource` of its own. All three leaks fell to 0.
`TestNodeRequestDoesNotInheritTheContextOfTheLastOnItsConnection` has them.

Subscribers to Node's diagnostics channels, and a request class of the program's own, run before the agent and are given the real socket. Such a server now sends no receipt.
So one with a tracer that subscribes there has a connection for each request, as before receipts.
