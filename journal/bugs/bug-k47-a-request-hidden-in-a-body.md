# K47: a server that reads no body and ignores `Connection: close` runs a request hidden in the body

Open. Found by a model listing what the fix of E7 had left.

**Cause.** The server takes the unread body for its next request.

**Why no fix is known.** A server may answer first and read on, and must then get every byte. Until the bytes have been delivered, it
looks just like this one: both answer, and then read. So the gateway can only withhold the body from both, or change its form.

| Option, weighed and not built | Why not |
|---|---|
| Hold the body back until the server reads before it answers | Loses confirmed uploads. An event loop also reads at once, whatever it then does. |
| Send it in chunks, cut so that no request line is whole | Servers that need `Content-Length`, such as Python's `http.server`, get an empty body. |
| Refuse bodies that look like HTTP | Refuses logs and batch requests. |

**Test.** `TestServerThatReadsNoBodyAndIgnoresCloseRunsNoHiddenRequest`, an expected failure.
