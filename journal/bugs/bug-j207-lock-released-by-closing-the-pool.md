# J207: a start-up that released its lock by closing its pool was refused

**How it showed.** A start-up took an advisory lock on a `Conn`, closed that, and closed the pool. A normal server's lock is gone by then. The deploy was refused for it.

**Cause.** [G6](bug-g6-inherited-database-lock.md)'s fix notes a lock when its session is given back. The node never heard that the guest had later closed the connection.

**Fix.** The node's answer says that a lock was left. The guest gives that loan back a second time if it closes the connection, and the node forgets the lock.

**Tests.** `TestLockThatAWarmUpReleasesByClosingItsPoolIsNotNamed`, which was an expected failure, and `TestClosingOnePoolReleasesOnlyItsOwnLocks`.

**Cost and limits.** One more call, only after such a lock. A pgx connection that has prepared a named statement is closed by the SDK and not by the program, so its lock still refuses the deploy.

**Second reading.** Only read, and ran the packages' tests. Nothing was found: a lock is forgotten only as the connection that took it closes, which is when a normal server loses it.
