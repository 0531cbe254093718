# J206: a large fleet's handshakes pushed each other out

**How it showed.** Of 1,600 handshakes under way at one peer port, each from its own address, only 1,344 could finish.

**Cause.** [B7](bug-b7-strangers-at-the-private-ports.md)'s lobby had 48 MiB, however many addresses had come.

**Fix.** At the peer port each address brings 64 KiB for itself, which is one ordinary handshake, for up to 4,096 addresses. A flood from a few addresses gains next to nothing. The control and metrics ports are as they were.

**Tests.** `TestEveryNodeOfALargeFleetMayShakeHandsAtOnce`, which failed before, and `TestAnyNumberOfAddressesHoldsABoundedAmount`. Both are of the lobby alone; no such fleet was run.
`TestAFloodFromOneSubscriberCostsOnlyItself` allows its two addresses their 128 KiB.

**Cost.** A stranger with 4,096 addresses can make the peer port hold 304 MiB, not 48.

**Limit.** By the same sums, beyond some 5,000 handshakes at once some must still be tried again. Until its handshake ends a node looks like a stranger, so any bound on memory has such a number.

**Second reading.** Only read, for the sums as guests come, grow and leave; nothing was found. The flood test's further 128 KiB is exactly what its two addresses bring, and it still demands that the other address's guest stays.
