# J752: a transport with its own cipher suites failed against an HTTP/2 host

**How it showed.** Found by a tester of recent fixes, and caused by [J600](bug-j600-limits-of-a-transport.md)'s. With only suites that HTTP/2 forbids, each call to a TLS 1.2 host that speaks it failed.

**Cause.** The node always offered HTTP/2. net/http does not for a transport with a `TLSClientConfig` or a dialer, unless it is told to.

**Fix.** The SDK sends the protocols that the transport would speak, and the node offers those.

**Test.** `TestNodeOffersHTTP2OnlyIfTheTransportWould`, seen to fail.

**Cost.** Such transports now use HTTP/1.1, as they do elsewhere.

**Second reading.** A tester read the fix and ran its test 12 times on busy processors, but called no HTTP/2 host from a real node. It found nothing.
