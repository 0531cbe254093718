# J1570: a node that freezes halfway through sending a `COPY` or a batch keeps its transaction's locks

Found by a model fixing [T9](bug-t9-frozen-reader-keeps-locks.md).

**How it shows.** After `BEGIN` and `COPY seats FROM STDIN` the node sends nothing. With a limit of 1 s, the transaction is open after 4 s. By reading, half a batch does the same.

**Cause.** The session is not idle, and has nothing to send. The frozen node's kernel answers TCP's probes.

**Fix.** Before a turn that does not leave in one write, the node has the server send TCP's probes, which give up within the limit on an idle transaction. That finds a node
that is cut off. A filter in BPF on the node's socket drops those probes once the node has not run for a second, which finds one that is frozen. A slow import is left alone.

**Tests.** `TestServerEndsTheHalfSentTurnOfAFrozenNode` stops a real process, and its three cases failed before. `TestSlowWriterDoesNotPassForAFrozenNode` guards the other side.

**Cost.** Three statements before each `COPY` and each turn of over 64 KiB, with no round trip. Outside a transaction the probes last for the loan, so such a `Conn` loses
its advisory locks too if its node is away for that long.

Open where the probes do not reach the node, which is behind a pooler or a proxy and over a Unix socket, and for the freeze of a node that may not use BPF. The only other timer
that PostgreSQL 15 runs there is `statement_timeout`, which would also end every sound import that takes longer. `TestServerEndsTheCopyOfAFrozenNodeOverAUnixSocket` is the expected failure.

**The test's margin.** The lock goes 2 s after the freeze, or 3 s if the first probe still gets in, and the test allows 4 s. In 30 runs on a machine with a load of 98 it took 2.0 to 2.1 s.
But the test counted from the lock, and believed a look that had begun before the 4 s were over. So a stall of a second before the freeze, or in that look, could have failed it.
It now counts the same 4 s from the freeze, and its last look begins after them.
