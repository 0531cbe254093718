# J2400: a rollback goes ahead though its trial failed, if the database's new address does not answer

Found by a model testing a fix from outside. It is a regression from 5764b585, the fix of
[J2340](bug-j2340-rollback-refused-at-the-nodes-own-pool.md). Before [J2240](bug-j2240-go-functions-rollback-is-not-tried.md) was fixed there was no such trial.

**How it showed.** Revision 1 of a Go function has `databases: [orders]`, and exits if `SELECT 1` fails in its `AfterClone`. Revision 2 uses no
database. The secret `orders` is set to an address that takes connections and never answers. No connection of the pool is in use.
`rollback` is recorded, and fails after 30 s because revision 1 does not start. Revision 2 sells for a while. Within 50 s of the command every
node answers 429, whether or not the hook gives its check a deadline. 4327ddd3, which has no trial, ends alike.

At 4d69c557 the rollback is refused within 6 s, and nothing changes. So it is now if the address refuses connections.

**Promise.** docs/releasing.md: "one instance is started first, and nothing changes if that fails". The known issue
[J2162](bug-j2162-untried-rollback-at-a-connection-limit.md) excepts only a full `database_connections`.

**Cause.** `pool.borrow` counts a call in `unserved` until its session is ready, so also while it has a slot and `makeReady` is connecting.
A connection may take 10 s, and the call gives up after half of `timeout`, or at its own deadline. The start then reports `ErrNoPermit`, which the trial excuses.
Only a waiter that has no slot is held back by the limit.


**Fix.** A call that gives up while its own connection is being made does not count as one that lacked a connection. The rollback is refused again, unless
the node is opening its first connections, which is [J2420](bug-j2420-rollback-untried-while-sessions-are-prepared.md).

**Test.** `TestStartBlamesNoLimitForADatabaseThatNeverAnswers`. Its first version waited 10 s, just as long as those connections, and so raced with J2420. It
now waits 18 s, and a shorter wait is J2420's expected failure.
