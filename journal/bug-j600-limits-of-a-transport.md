# J600: a transport's TLS limits and times to connect were passed over

**How it showed.** A transport with `MinVersion` TLS 1.3, or with its own cipher suites or curves, went through a handshake that it forbids, with no error. A shorter time to connect became 10 s.
The default transport had always done so, and [J430](bug-j430-transport-of-a-library.md)'s fix added all others.

**Cause.** The node makes the connections, and the SDK checked only for certificates, proxies and dialers.

**Fix.** The SDK sends those limits with the call, and the node keeps a transport for each set of them, within the release's bound on connections. Encrypted Client Hello fails the call.

**Test.** `TestNodeConnectsWithinATransportsLimits`, seen to fail. The dialer's time limit takes the same way, and has no test.

**Cost.** A new field, `Forktree-Limits`. A 33rd set fails its calls. The node still allows no TLS below 1.2 and no wait over 10 s, and it verifies a host despite `InsecureSkipVerify`; those calls fail. `Response.TLS` is nil.
