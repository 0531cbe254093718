# T9: a node that froze while the database sent it a large result kept its transaction's locks

**Found by** a model testing Go functions and their connectors from outside.

**How it showed.** A transaction updated a seat and read 40 MB. With its node paused and a limit of 6 s, the seat was still locked after 45 s.

**Cause.** A session that waits for its socket within a statement is not idle, so `idle_in_transaction_session_timeout` does not apply.

**Fix.** Each transaction also gets that limit as `tcp_user_timeout`. The lock then went after 10 s. It is not set for the session, where it would end a program
that pauses over `Rows` with no transaction. The server must be reached by TCP.

**Tests.** `TestServerEndsTheTransactionOfAFrozenNode` and `TestSlowReaderDoesNotPassForAFrozenNode`.

**Cost.** One more statement for each transaction, with no round trip. TCP's window is narrowed while a guest reads slowly, so that it keeps opening.
To fix the socket's buffer instead caused [J1701](bug-j1701-distant-database-reads-slowly.md). [J1570](bug-j1570-frozen-writer-keeps-locks.md) is the other direction.
