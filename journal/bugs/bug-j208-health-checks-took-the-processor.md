# J208: one address's health checks took a starved node's processor

**How it showed.** On one processor, 50 connections from one address got 51,441 health checks answered in a second, and a buyer 1,021 requests.

**Cause.** What a gateway answers by itself passes no admission, so the processor was shared by connection.

**Fix.** Each client gets 500 such answers a second: health checks, unknown paths and functions, and refused streams. The excess waits, for half a second at most, and is never failed, since a balancer's checks may come
from the flood's address. A connection's first does not wait. One that waits counts as stalled, so a short budget sheds it.

**Tests.** `TestHealthChecksFromOneAddressLeaveABuyerItsShareOfTheProcessor` and `TestToShedAClientThatIsHeldBackEndsItsPause`. The expected failure was wrong: it asked for `/function/f/healthz`, a function's path,
of a stand-in with no admission. It now asks for `/healthz`, with the same limit, and was seen to fail so before the fix.

**Cost.** A balancer that keeps its checks' connection, and is no `--trusted-proxy`, can see them take half a second beside a flood.

**Limits.** Each connection still gets two such answers a second, and new connections are not paced. Requests to a function are shared by the time that they hold instances,
not by the gateway's own work, which is what the old test showed; see [fair admission](../decisions/fair-admission.md) for a starved node.

**Second reading.** Ran its tests, and read the pause: it cannot pass half a second, and fencing's probes never wait, as each has a new connection. The replaced test asks for the path that the bug is about, and has the same limit.
