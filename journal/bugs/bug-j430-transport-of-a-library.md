# J430: a library with a transport of its own could make no call

**How it showed.** A checkout with OpenTelemetry's OTLP exporters deployed with no warning, and none of its 2,100 spans arrived; only the function's log said why.
Checkouts with resty or retryablehttp were refused, since their sample got a 500. Had the sample made no call, buyers would have.

**Cause.** Only `http.DefaultTransport` led to the node. These libraries make an `http.Transport`, as does the common `DefaultTransport.Clone()`, and that tried to dial.

**Fix.** The build edits `net/http` so that a transport asks the SDK before it dials. The node then carries the call, under the checks that the default transport has: `allow_hosts`, and an error for a proxy
or for TLS settings that it cannot apply. `ServerName` has joined those. A transport with a dial function of its own still runs that, and gets the error about sockets.

**Tests.** `TestTransportOfALibrarysOwnCallsThroughTheNode`. `TestDiallingASocketSaysWhatToUse` now has a transport with a dial function where it had a bare one. The real libraries were run in [the hunt](../measurements/hunt-go.md).

**Cost.** A library whose background calls used to fail unseen now makes them, so its host must be under `allow_hosts` and `background_hosts`; Sentry is one. A plain transport no longer reaches a listener inside the program.
Its limits on connections, such as `MaxConnsPerHost`, are not applied, as the default's never were.

**Second reading.** Run: pinned roots, a proxy and a host outside `allow_hosts` fail the call, but TLS versions, cipher suites and curves were passed over with no error, as by reading were times to connect: [J600](bug-j600-limits-of-a-transport.md).
By reading, client certificates fail the call too, and `ResponseHeaderTimeout` also covers the body. `TestDiallingASocketSaysWhatToUse` is as strict as it was for what still dials.
