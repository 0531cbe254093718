# J861: a transport for each large POST uses up the node's ports

**How it shows.** A Go function makes a new `http.Transport` for each request, and sends bodies of over 1 KiB. At about 470 a second on one node, every new connection from that node to that host fails with
"cannot assign requested address", also those of other functions. Such a call is not sent. It is what remains of [J750](bug-j750-settings-for-connections-dropped.md).

**Cause.** The node closes those connections plainly, and each then holds its port for a minute. A server would use up its own ports too, but a node's are shared.

**Tried.** A reset in place of the close, if the kernel has nothing left to send (`SIOCOUTQ`) and the answer is complete. That only shows that the host's kernel has the body, not that the host has read it.
A host that answered first still had its reading end with a reset, and `TestBodyThatItsHostAnsweredBeforeReadingOutlastsItsTransport` failed five times of five. A lost body is worse than a failed call, so it was not kept.

**Options, not built.** Asking the host to close first changes the request, and ends the reuse of connections within a transport.
Binding a port again once the host has closed would keep the function going, but only after a search of all ports for each call, and servers on that node would still find none.

**Fix.** The node counts the ports that its closed connections hold, by function and by address. A close counts if it is plain, comes before the host's, and `tcp_tw_reuse` does not free the port.
- Past an eighth of the range in a minute (3,529 by default), a function's new transports get the connections of its last one. No call fails. As on any kept connection,
  a GET, or a call with an `Idempotency-Key`, may then be sent again if its connection breaks.
- A function that forbids reuse (`DisableKeepAlives`, `Request.Close`) has the same fault, and cannot be helped so. It may go on until three quarters of an address's ports are held, about 350 calls a second.
  Then its calls fail, unsent, with an error that says why, and functions within their budgets get the rest.

A plain limit for each function was rejected: a low one fails calls that used to work, and two functions at a high one still use up everything.

Servers' connections go through another relay; see [K38](bug-k38-a-server-used-up-the-ports.md).

**Tests.** `TestTransportForEachLargePostLeavesTheNodeItsPorts` and `TestFunctionThatKeepsNoConnectionLeavesOthersTheirPorts`, in a network of 64 ports.

It was first noted on J750's page, after that bug's fix had been tested.
