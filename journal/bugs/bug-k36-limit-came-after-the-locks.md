# K36: a frozen node's transaction kept its locks if its limit had yet to be sent, or had been reset

**Found by** a model reading what was left of [J954](bug-j954-frozen-node-behind-a-pooler.md).

**How it showed.** A node sent `BEGIN; LOCK seats` to a session with no limit of its own, as a pooler's is, and read no answer. The lock stayed. So it did after `RESET ALL`.

**Cause.** The node sent the limit only once it had read that a transaction was open, and not after a reset.

**Fix.** The limit leaves in the same write as a statement that begins a transaction or resets settings in one, with a pooler or without.

**Tests.** `TestServerEndsTheTransactionOfAFrozenNode` and `TestEachTransactionBehindAPoolerHasTheLimit`.

**Cost.** The node reads the first word of each statement.
