# J742: the node answered a server's keep-alive for a dead host

**Seen.** Found by a tester of the clients and connectors. A price cache followed `LISTEN` on a connection with a keep-alive of 1 s, which then went silent. A plain server sold at the old price for 11 s, and a clone for 148.

**Cause.** A server's probes and bytes are acknowledged by the relay's inner socket. The outer one had Go's defaults.

**Fix.** The relay reads the options of the server's socket, and copies keep-alive and `TCP_USER_TIMEOUT` to the outer one. It looks after 1 s, and then at pauses that grow fourfold up to 5 minutes.
A keep-alive that is slower than the node's, as libpq's default of two hours is, is not copied.

**Test.** `TestServersOwnTimeoutsFindASilentHost` failed before. It also shows that a connection without these options outlasts the silence.

**Cost.** Each look searches the server's descriptors; a connection that lasts under a second has none. An option that is set later applies from the next look. The error is `ECONNRESET` in place of `ETIMEDOUT`.

**Second reading.** A tester reran the price cache, which was stale for 11 s in both. An IPv6 socket's options are copied too, and the test passed five times on overloaded cores. The fix as first made brought two bugs.
When the time-out ended a blocked write, the relay took the host to have heard, and freed the permit: three cuts of 10 s left PostgreSQL with 21 connections under a limit of 8, where it had kept to 8.
And libpq's `tcp_user_timeout` alone put two hours in place of the node's keep-alive, so an idle connection to a dead host kept its place beyond the 200 s of the run, where 149 s had found it.

**Both regressions are fixed.**

- The kernel reports a time-out to one call alone, and the relay looked only at the read's error. It now looks at the write's too, and the tester's count stays at 8. `TestHostHasNotHeardOfATimeoutThatOnlyAWriteMet` failed before.
- A user time-out no longer brings the server's slow keep-alive with it, and the dead host was found after 153 s. With a user time-out the kernel gives up after one probe, so that is sent after 135 s in place of 15.
  `TestUserTimeoutDoesNotPutOffTheNodesProbes` failed before. The cost is that one lost probe ends such an idle connection, and that a user time-out of over 150 s puts the end off until it has passed.

**Reading of those fixes.** A tester reran both cases on real nodes: the count stayed at 8, and the dead host was found after 150 s. The new tests passed 15 times under load.
Found: probes also keep a firewall from forgetting a connection. Behind one that forgets after 100 s, an idle connection with `tcp_user_timeout` was lost in 2 of 2 runs, even with `keepalives_idle=80`, which saves a plain client. Before J742's first fix it lasted.

**Third fix.** With a user time-out, a tester's idle connection was silent for 135 s though its server had asked for probes after 80, and a firewall forgot it. The server's shorter time now holds (a case of `TestUserTimeoutDoesNotPutOffTheNodesProbes`).
One with a user time-out and no such time is still silent for 135 s, where it had been for 15; on a plain server it is for two hours.
