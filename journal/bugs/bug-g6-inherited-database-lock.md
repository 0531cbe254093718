# G6: a lock taken at start-up made every clone the leader

**How it showed.** `init` took `pg_try_advisory_lock` on a `Conn`, and only the winner paid refunds. Six clones paid 8 refunds 48 times, while no session held the lock.

**Cause.** The snapshot kept the belief, and the node took the session back. A held `Conn` fails only if it is used again, and a leader never needs to use it.

**Fix.** A refusal. The lock cannot be made true: one clone could be given it, but all have the branch that was taken. At each capture, a refresh's too, the node looks at the loans that are still open. One that is in a transaction or a statement, or whose session says that it has an advisory lock or a `LISTEN`, fails the deploy with what to do instead. So does a lock that was left in a `Conn` which has been closed, since a normal pool would keep it (`TestLockThatAWarmUpLeavesInAClosedConnIsNamed`). A `Conn` that holds none of these is no reason to refuse.

**Test.** `TestCallsToHostsAndDatabases`, which also deploys the advised form, and `TestWhatALoanHoldsIsNamed`.

**Cost and limits.** One query for each open loan at a deploy. A lease that is only a row or a call to a host is not seen, nor a lock that a stored function leaves in a closed `Conn`.

**Second reading.** Read the code and ran its test. `database/sql`, otelsql and a pgxpool with idle connections and a reload at start-up
were all deployed, as they should be.

**Third reading.** Functions that migrate at start-up with goose's session lock or with tern were deployed, and golang-migrate, run on the driver alone, left nothing held. A start-up that releases its lock only by closing its whole pool was refused, though it is harmless ([J207](bug-j207-lock-released-by-closing-the-pool.md)).
