# Keeping a server's connections

**Superseded** in part by [receipts](receipts.md).

**Problem.** [A connection for each request](server-connections.md) made sure that no answer reached another buyer. It cost 350 µs of CPU with Node.js and 600 µs with Java,
both sides together. The on-sale allows a request 1,780 µs in all. The roofline is a plain warm server with keep-alive: 350 + 145 µs with Node.js, and 305 + 150 with Java.

## Options

| | |
|---|---|
| Look for stray bytes before each use | a late second answer still reaches the next buyer |
| Trust servers that are known by name | says nothing of a proxy in front, or of a handler that writes to its socket |
| `Expect: 100-continue` as a marker | it carries no id, and a server may leave it out when the body has come |
| A second request as a fence | costs about what it saves, and the program sees it |
| HTTP/2 | unchanged Node.js and Java servers do not speak it in the clear |
| An id that comes back | chosen. The client needs no list of servers, and any server can join |

Only the last was built. A request carries 128 random bits. A connection is kept only if its answer returned them, and an answer on a kept one is passed on only if it does.
The id comes back under another name, so a handler that reflects headers does not join by chance. Agents add it below the frameworks: in Node.js's `ServerResponse`,
Tomcat's `Http11Processor`, Jetty 9's `Response` and the JDK's exchange. They do so only if the socket's peer is the node. Otherwise nginx would pass ids on, and then answer for a file without one.

## An id alone was not enough

893284ce bound the header to its request, but not the body. Under load, with handlers that answer a second time 0 to 24 ms later, another buyer's order went to 15 of 2,279 buyers
with Jetty, and to 4 of 2,211 with Node.js. Since c4b2a370 it goes to none of 6,726.

- **Jetty has one response object for a connection,** so the agent put the next request's id on the late answer. It now hands the socket to a new `HttpConnection` after each request,
  by Jetty's way of switching protocols, and the old one can no longer read, write or abort. That costs about 80 µs a request (430 against 350, one run each).
- **Node.js lets a program write to the socket,** also between the next answer's header and body. After a connection's first request, such a write now ends it.
  The first version of that guard took every answer made of a `Buffer` for one, which the tests lacked and a real Express shop showed at once (d0210e25).
- Tomcat shares its objects among all connections, so keeping one changes nothing there. The JDK's server makes new ones for each request.

## A server that closes an idle connection

A connection is kept for 100 ms of idleness, far below any server's limit,
and a lane that rests longer spends under 1% on connecting. It is looked at before use. A request is sent again only if the server is known to have read none of it.
A server that spoils a kept connection gets none for 250 ms, doubling up to a minute.

At first that meant a FIN which acknowledged none of the request. We took the rest of the race to be too narrow to matter, and were wrong: a Node.js handler that
destroys its socket after answering cost the next buyer a 502 in the conformance suite, and a Tomcat servlet that throws after answering did so every time.

| To learn that a request which arrived was not read | |
|---|---|
| Take a reset for it | a server that has read a request can abort too, and Java sends a FIN first |
| The network's `TCPAbortOnClose` counter | is for all connections, and counts a request that was half read |
| Agents that write a last word as they close | one patch for each server, and none for a server that returns ids itself |
| `sock_diag`'s message as a socket is destroyed | chosen. It gives the exact bytes left unread, about 0.1 ms after the close, for any server |

Tomcat shuts its sending half at once, and closes up to a second later, so its next buyer is late but answered. Node.js may already have begun the next request when
Express destroys `req.socket` for a late error. So the agent gives an answered request a socket that cannot be ended or written to.

Node.js runs timers before it reads. After a long computation its idle timer closed a connection on which a request was waiting, so the agent leaves that timer out.

A server without `TCP_NODELAY`, such as the JDK's, waits for the header's acknowledgement before it sends the body, and only new connections acknowledge at once.
The client asks for that whenever it must read a second time.

## Replicas

They have no preloaded library, so the agent comes by `NODE_OPTIONS` and `JAVA_TOOL_OPTIONS`. A runtime may refuse it, so a deploy whose replica ends within 5 s tries once without.
Later replicas get it only if the trial returned an id.

## What it gains

It was not measured by itself again. Its unsafe prototype alone took `onsale-16` with Node.js from 21–40% lost to 5.8%. [The runs with everything](../measurements/servers-on-sale.md) are on their own page.

The node's side takes 160 to 190 µs at 280 requests a second, and 80 to 120 at 2,400 to 4,000, against 330 with a connection for each. By `perf`, a third is Go's scheduler waking and sleeping,
a sixth the socket's calls and a fifth parsing the answer. A parser of our own could save about 25 µs, and was not built.

Jetty 10 and later, Undertow and Netty get a connection for each request. Spring Boot was not tried, since it could not be installed; its Tomcat was.

**A cost that remains.** A handler that finishes its answer and then works on, without returning, holds up the next request on its connection. `FORKTREE_KEEP_ALIVE: off` avoids that.
