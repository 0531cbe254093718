# A cloned server's connections

## One for each request

This still holds for servers that return no id. The others now [keep their connections](kept-connections.md).

Python's `http.server` answers 401 without reading the body. If that body holds a request, it answers that too, and on a kept-alive
connection each later buyer got the one before's tickets. Servers that close such connections also cost requests and clones. The client had
grown three guards by then: an idle limit, a look at the socket, and a list of statuses.

| Option | |
|---|---|
| Do not reuse a connection after a request with a body | a checkout is a POST, so it costs as much; and a server that answers a GET twice still gets through |
| Reuse only for servers that drain bodies at deploy | one path says nothing of another |
| Never reuse | chosen. Nothing in HTTP/1.1 says whose answer arrives, and the three guards go |

We do not send `Connection: close`, since a server may then leave its answer's length unstated. Sockets are made 16 at a time in the
clone's network, which keeps no `TIME_WAIT`, and a connect that meets a full backlog is tried again within milliseconds.

It is not cheap. Microseconds of CPU for the sample, 5,000 in a row, three runs in turn on a machine with a load of over 70:

| | Server, before | after | Node, before | after |
|---|---|---|---|---|
| checkout-node | 132, 70, 84 | 332, 214, 230 | 108, 61, 64 | 254, 211, 205 |
| seats-java | 168, 228, 334 | 532, 642, 652 | 118, 84, 97 | 277, 318, 303 |
| seats-python | 778, 502, 822 | 1,018, 1,074, 992 | 179, 146, 216 | 368, 382, 318 |

"After" includes the renewal of random numbers, which came at the same time. The on-sale was not run again.

A hang-up shuts the sending half, which Node.js and Go notice at once. The connection is closed at the server's next byte, for servers that
notice only when a write fails. Until then the request keeps its lane.

## The relay answered for the host

A server's connect succeeded at once, because the node accepted first and dialled afterwards. At 600 connections a second, 189 of 2,400 charges
reached the host after the server had given up.

The plain cure is to drop a connection that the server has closed by the time the dial ends. But a server that writes a receipt and closes looks
just the same, and would lose it silently. So the handshake itself now waits: a socket filter drops each SYN, a raw socket sees it, and the node sends
it again once the host has answered, or sends a reset. A connect timeout is then a connect timeout, and a refusal a refusal. A user-space TCP stack
would have done it too, at far more than these 150 lines.

The pace of 100 dials a second was meant for clones that all reconnect, and also throttled every server without keep-alive. It now holds for a clone's
first 64 dials to a host.
