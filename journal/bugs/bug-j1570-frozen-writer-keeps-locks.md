# J1570: a node that freezes halfway through sending a `COPY` or a batch keeps its transaction's locks

Open. Found by a model fixing [T9](bug-t9-frozen-reader-keeps-locks.md).

**How it shows.** After `BEGIN` and `COPY seats FROM STDIN` the node sends nothing. With a limit of 1 s, the transaction is open after 4 s. By reading, half a batch does the same.

**Cause.** The session is not idle, and has nothing to send. The frozen node's kernel answers TCP's probes.

**What was tried.** Both of the node's limits are set in the test, and neither applies. The only timer that PostgreSQL 15 runs there is `statement_timeout`, which would also end every
sound import that takes longer, so it is left to the address or the role.

**Test.** `TestServerEndsTheCopyOfAFrozenNode`, an expected failure.
