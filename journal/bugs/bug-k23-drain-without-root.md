# J980: a drain without root reset new connections

**Seen.** `make test`, run by an ordinary user on a fresh Debian, failed `TestDrainResetsNoConnectionThatItLetBegin`: two of eight
clients were reset. CI runs as root, and never saw it.

**Cause.** A stopping gateway attached a socket filter that drops SYNs, emptied its backlog, and only then closed its listener.
That kernel answers `SO_ATTACH_FILTER` on a TCP socket with `EPERM` for such a user. The listener is then closed at once, which
resets the connections in its backlog. 0.2 has the same code.

**Options.** Giving the unit `CAP_NET_ADMIN` would probably cure it, but lets a node reconfigure the machine's network. Closing just after a look
at an empty backlog narrows the gap without closing it. Neither was tried.

**Fix.** The listener is bound to an interface that does not exist, which needs no privilege since Linux 5.7. New clients are
refused at once, and handshakes that are under way still end. The bug was also listed as K23.

**Test.** The same test now drains on a thread with no capabilities, and expects no failure. Without the fix it failed 17 of 20 runs.
