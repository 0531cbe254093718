# J2300: a node that is held up as it stops resets requests that reached it in time

Found by CI, at 4327ddd3.

**How it showed.** In `TestShortSoakWithItsDefaults`, 64 requests were sent to a stopping node within 91 ms, and all ended in a broken
connection. That run also had [hardly any good answer](bug-k67-cut-site-loses-buyers-on-starved-cores.md).

**Cause.** A drain gives each idle connection 100 ms for a request that is on its way, as a deadline on its socket. A node that is kept from
its cores finds that deadline passed before it looks at the socket. It then closed the connection on the unread request. The run kept no logs, so
this cause was found by reading, and then shown by itself. The same mistake was in accepting: a drain waited 100 ms for a connection that
had just been taken from the backlog, and closed one that came later.

**Fix.** When the wait for a request times out, the node looks at the socket. A request that has begun to arrive gets its usual 10 s. That is
beneath TLS and the PROXY protocol, and holds for the other waits between requests too. A drain waits for the accepting loop to end, and all that
the loop took is served.

| Real nodes: 50 requests to each of three, in those 100 ms | Broken |
|---|---|
| Before, with the node frozen for 400 ms | 50, 0, 50 |
| Before, not frozen | 0, 0, 0 |
| After, frozen | 0, 0, 0 |

**Tests.** `TestDrainAnswersARequestThatAStalledNodeSeesLate` and `TestDrainAnswersAConnectionThatAStalledNodeHadJustAccepted`. Both failed
without the fix.

**Cost and limits.** One system call at a timeout. A request can still cross with the close itself, as with any server of HTTP/1.1.
