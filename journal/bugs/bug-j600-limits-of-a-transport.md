# J600: a transport's TLS limits and times to connect were passed over

**How it showed.** A transport with `MinVersion` TLS 1.3, or with its own cipher suites or curves, went through a handshake that it forbids, with no error. A shorter time to connect became 10 s.
The default transport had always done so, and [J430](bug-j430-transport-of-a-library.md)'s fix added all others.

**Cause.** The node makes the connections, and the SDK checked only for certificates, proxies and dialers.

**Fix.** The SDK sends those limits with the call, and the node keeps a transport for each set of them, within the release's bound on connections. Encrypted Client Hello fails the call.

**Test.** `TestNodeConnectsWithinATransportsLimits`, seen to fail. The dialer's time limit takes the same way, and has no test.

**Cost.** A new field, `Forktree-Limits`. A 33rd set fails its calls. The node still allows no TLS below 1.2 and no wait over 10 s, and it verifies a host despite `InsecureSkipVerify`; those calls fail. `Response.TLS` is nil.

**Second reading.** A tester ran it on a cluster. Versions, suites, curves and both time limits held, the field did not reach the host, and only a 33rd set failed. One find, which the fix caused: the node still offers HTTP/2, so a transport with only suites that HTTP/2 forbids fails against a TLS 1.2 host that speaks it. A native program gets HTTP/1.1 there.
