# K17: requests get `node_lost` between healthy nodes while copies fill a link

Open. Found by a model's check of the promises. [Narrower windows](bug-copies-overflow-a-slow-link.md) removed most of it. One run, at a
load average of up to 569, still had 295 such errors, which were not traced. That run has not been repeated.

**Cause.** A peer that owes an answer is hung up on after 2 s of silence, or up to 8 s if it has stuttered before. A full queue that
drops one packet four times makes TCP silent for 3 s.

**Built, and failed.** Twenty pairs of meshes call each other through a real queue of 10 packets at 2 Mbit/s, under BBR. Datagrams
offer it up to 1.4 times its rate for 20 s, or 5.6 times for 3 s. The table has the healthy peers that were given up, of 100 in five
runs. Runs differ widely, and the second group ran on busier cores.

| | 1.4 times | 5.6 times |
|---|---|---|
| As it is | 10 | |
| Even pauses between retransmissions (`TCP_THIN_LINEAR_TIMEOUTS`; eaf35980, removed in fa2b4a52) | 17 | |
| Pauses of 20 ms to 1 s (`TCP_RTO_MIN_US`, `TCP_RTO_MAX_MS`), set once connected | 25 | |
| As it is, again | 32 | 58 |
| Wait 8 s if the kernel retransmits and still hears the peer's | 22 | 68 |
| Wait 8 s if the kernel retransmits | 22 | 6 |

The last helps against a short burst. But the kernel retransmits to a dead machine too, whose requests would all wait 8 s in place
of 2, so it was not kept. To wait 8 s always lost none in the one run at 5.6 times, and fails `TestStarvedPeerIsNotTakenForDead`.

**Why no fix is whole.** A link that delivers nothing shows what a cut shows. Any limit that ends a lost node's requests ends those
behind a link that is full for longer. A second connection for signs of life crosses the same queue, and was not built.

**Test.** `TestHealthyPeerBehindAFullLinkIsNotLost`, an expected failure, is the second column.
