# J750: a call was sent again, and an old host was kept, against its transport's settings

**How it showed.** Found by a tester of the clients and connectors. With `DisableKeepAlives`, a call whose provider died before answering was acted on three times, and once by the same code outside forktree. After a switchover the old host went on answering, also with `Request.Close`. The tester's lead was right too: a `#` in `URL.RawQuery` cut the query.

**Cause.** The node makes the connections, and heard of none of these. It could always rewind a body, and net/http tries once more for each idle connection, of which the node keeps 64 and a program two.

**Fix.** Each field of `http.Transport` and `http.Request` was gone through.

| | |
|---|---|
| `DisableKeepAlives`, `Close`, a negative number of idle connections | the call has a connection of its own |
| `MaxIdleConns`, `MaxIdleConnsPerHost` | bound the tries on kept connections; the last is on a new one |
| no `GetBody` | the body is sent once |
| `IdleConnTimeout`, `MaxResponseHeaderBytes`, `Protocols`, `TLSNextProto`, `ForceAttemptHTTP2` | go to the node's transport |
| `MaxConnsPerHost` | the SDK makes calls wait, unless the host may choose HTTP/2 ([J820](bug-j820-bound-on-connections-with-http2.md)) |
| `CloseIdleConnections`, a new transport | the next call replaces the node's transport |
| `URL.RawQuery`, `Cancel` | are honoured; an `Opaque` that names another host fails the call |
| dialers, proxies and their hooks, certificates, trailers | failed the call already |
| buffer sizes, `HTTP2`, `ExpectContinueTimeout`, `TransferEncoding` | change only timing and framing |
| `Proto`, `Form`, `RemoteAddr`, `TLS`, `Pattern`, `Response` | a transport does not read them |

The new limits follow a dot in `Forktree-Limits`, so earlier modules work as they did. The request for new connections is a mark outside the call, which the checks at deploy never see, or a loop's first round would differ from its others.

**Tests.** `TestCallIsSentNoMoreOftenThanByItsOwnTransport`, `TestConnectionLastsOnlyAsItsTransportSays` and `TestRequestIsSentAsItIsOrFails`, seen to fail.

**What failed.** Replacing the transport at each mark took a burst of calls past the release's 512 connections. It now waits while many calls are on replaced ones (`TestCallsThatAllAskForNewConnectionsQueueAndLeaveNoneOpen`).

**Cost.** A life whose own transport was not used before the snapshot opens new connections, as a new replica would, and so do the calls that shared them. Idle ones last 90 s, not five minutes. An earlier node fails a call that has the new limits or the mark.
`Transport.CancelRequest`, and `Request.Cancel` beside a deadline, still cancel nothing: `Client.Timeout` sets that channel too, and each such call would need a goroutine.

**Second reading.** A tester ran this fix and the code before it, with 16 lives on two nodes. The first case now passes, no connection leaked, and earlier modules sold through a rolling upgrade from 0.1. It found four faults, of which the last three are new with the fix.
Calls made side by side with the marked one overtake it, and reached the old host in 51 of 100 requests. Two transports with an equal `MaxConnsPerHost` share one bound, so a call by one timed out behind those of the other.
Requests with 120 calls each to five or six hosts failed at 512 connections where they had queued, with a new transport for each request or with `DisableKeepAlives` beside the default.
A new transport for each request used up the ports to one host in about 28,000 requests, and in one run of two the default transport then failed too.
The tests that changed are as strict as before. The new ones passed 12 to 60 times each on busy processors.

## After the second reading

All four are fixed, and the tester's cases pass. Each test was seen to fail.

- **Two transports shared one bound, which was new.** With `MaxConnsPerHost` of 2 on each, a payment timed out behind the other client's two reports. The node has one transport for equal settings, and for all instances.
  It no longer hears of the bound. The SDK keeps it for each transport and host, and the wait is no part of `ResponseHeaderTimeout`. `TestTransportsWithEqualBoundsDoNotWaitForEachOther`.
- **Calls side by side overtook the mark.** After `CloseIdleConnections`, one of four calls reached the old host in 51 of 100 requests. Only the first has the mark, and the node gave each a goroutine before it looked.
  It now acts on the mark as it reads the call. `TestNoCallSideBySideUsesAConnectionFromBeforeCloseIdleConnections`.
- **Wide bursts failed at the release's 512 connections, which was new** for as few as four hosts: replaced transports and single-use connections each have their own 64 for a host.
  A connection now waits for room as long as its call lasts, and idle ones are closed meanwhile. It looks every 20 ms, so those that wait are served in no order. `TestConnectionOverTheBoundWaitsForRoom`.
- **A new transport for each request used up the node's ports, which was new.** After 28,000 requests within a minute every call to that host failed, since each closed connection held its port in `TIME_WAIT`.
  A transport that is replaced within a second of being made now closes its idle connections with a reset, which a host may log. `TestConnectionsThatAreReplacedAtOnceHoldNoPort`.

**Third reading.** A tester ran these fixes on a local cluster, with unclosed bodies, cancelled calls, wide bursts and an upgrade node by node, and no call hung, kept its place or was doubled.
It found that the reset cuts off a large body whose host answers before reading it, and that background calls which queue for `MaxConnsPerHost` can outlast `grace` (23 of 60 arrived). Both are new. The new tests passed 15 to 40 times each.
`TestCallsThatAllAskForNewConnectionsQueueAndLeaveNoneOpen` became less strict: since calls wait for room, it passed without the rule that puts off a replacement. It now fails if any call had to wait for room.

**What remains.** Such a function still opens a connection for each request, as it would anywhere, and so do its other transports with the same settings.
A connection with `DisableKeepAlives` is closed plainly and holds its port for a minute, so about 470 such calls a second to one address are a node's limit, as they are any machine's.
Under HTTP/2, calls with `DisableKeepAlives` used to share a connection, and now have one each. More than 512 of them at once on one node failed; the rest now wait, and fail only if their own time runs out.

**Third fix.** A tester found that the reset cut off a large body which its host had answered before reading: of 30 confirmed calls one was stored. A transport that has carried a body of over 1 KiB now closes plainly
(`TestBodyThatItsHostAnsweredBeforeReadingOutlastsItsTransport`). So a function that makes a transport for each such call can use up the node's ports to its host, at about 470 a second, as it would its own on a server ([J861](bug-j861-transport-for-each-large-post.md)).
One more cost: background calls that still wait for `MaxConnsPerHost` when `grace` ends are lost. That was logged as the open call alone ([J821](bug-j821-queued-calls-not-counted.md)).
