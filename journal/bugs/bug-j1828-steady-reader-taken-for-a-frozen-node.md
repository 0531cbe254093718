# J1828: a transaction that reads a large result at a steady 70 rows a second loses its connection

Found by a model testing PostgreSQL from outside. It is a cost of the fix of [T9](bug-t9-frozen-reader-keeps-locks.md). A Go function with the default
limits exports 200,000 rows of 100 bytes in a transaction, at 70 a second, and never pauses. After about 10,000 it gets "the connection to the database was
lost (connection reset by peer)". With no transaction it gets them all. With `timeout` and `grace` of 6 s together, 30 KB a second fails, and 60 does not.

**Promise.** databases.md: a transaction is ended only if it leaves a large result unread for `timeout` plus `grace`.

**Cause.** By reading, `tcp_user_timeout` runs while TCP's window is shut. Even as `window.read` narrows it, that opens only once the guest has taken some
hundreds of KB. So each transaction has a least pace, of about 10 KB a second by default, which no document states.

**Fix.** Linux also keeps the window shut until a part of the socket's buffer is free, and that buffer had grown. While a guest is behind, the node now shrinks it, and keeps what it held.
Each read of the guest's then takes as much from the socket. The buffer is enlarged again once the guest has to wait. This needs Linux 5.14.

**Tests.** `TestReaderThatTakesOnePieceAtATimeDoesNotPassForAFrozenNode` and `TestBufferIsAsLargeAsBeforeOnceTheGuestHasCaughtUp`.

**Cost.** The buffer's bytes are in the node's memory, and not the kernel's. A guest still has to ask for its next 64 KiB within the limit, which the manual now says.
The time for a distant database was not measured again.
