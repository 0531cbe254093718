# Behind HAProxy, an aborted stream ended cleanly

**Seen.** `TestNoStreamEndsCleanlyWhenItsInstanceOrANodeGoes` passed at every gateway, and failed for half of the streams behind HAProxy 2.6.12 in
`mode http` (243fafb5). A mock server that sends a head and two bytes and then fails showed that this is HAProxy's doing. What its client saw:

| HAProxy | HTTP/1.1 | HTTP/2 | HTTP/1.0 | WebSocket |
|---|---|---|---|---|
| `mode http`, HTTP/1.1 to the server, which resets, closes or sends a bad chunk | an error | **a clean end** | **a clean end** | a close, with no closing frame |
| `mode http`, HTTP/2 to the server, which resets the stream | an error | **a clean end** | **a clean end** | the mock has none |
| **`mode tcp`** (986f66b7) | an error | an error, with real gateways | **a clean end** | a close, with no closing frame |

`option abortonclose` and `option nolinger` changed nothing. Later versions of HAProxy were not tried.

**Now** the shipped configuration passes TCP on with the PROXY protocol, and the gateways speak TLS and HTTP/2 themselves. It balances connections and not requests.

No mode passes a reset on, and HTTP/1.0 has no other sign of a failure. So through a trusted proxy, such a client gets an answer of no stated length only once it is
whole, as before there were streams. An event stream, or an answer that outlasts `timeout` or `max_body_kb`, is a 501 for it.

**The test changed in two places,** both only behind HAProxy. It expects that 501, and the whole answer, in HTTP/1.0. And it wants a WebSocket to end with no closing frame,
which every client reports as 1006, where it had wanted a reset that HAProxy cannot give. At the gateways it still wants the reset.

**Left.** An operator's own HAProxy 2.6 in `mode http` with HTTP/2 clients still hides aborts, and so does any HAProxy that is not named as a trusted proxy, for HTTP/1.0.
