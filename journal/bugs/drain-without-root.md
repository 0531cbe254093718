# J980: a drain without root can reset new connections

**Seen.** `make test`, run by an ordinary user on a fresh Debian, failed `TestDrainResetsNoConnectionThatItLetBegin`: two of eight
clients were reset. CI runs as root, and never saw it.

**Cause.** A stopping gateway attaches a socket filter that drops SYNs, empties its backlog, and only then closes its listener.
That kernel answers `SO_ATTACH_FILTER` on a TCP socket with `EPERM` for such a user. The listener is then closed at once, which
resets the connections in its backlog. 0.2 has the same code.

**Options.** Giving the unit `CAP_NET_ADMIN` would probably cure it, but lets a node reconfigure the machine's network. Closing just after a look
at an empty backlog narrows the gap without closing it. Neither was tried.

**Open.** It needs clients that still connect after `/readyz` has failed for `--drain-delay`. The test stays strict wherever the
kernel allows the filter, and is an expected failure elsewhere.
