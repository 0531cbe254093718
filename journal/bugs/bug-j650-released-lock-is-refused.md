# J650: a released lock that stays in a global is refused

**Seen.** A server took a lock of redlock's for a migration, released it, and kept the object in a global. The deploy asked for `repeating_ids`.

**Cause.** [J70](bug-j70-ids-from-start-up.md) refuses an id that a library for locks made at start-up, if it can still be reached. A released lock differs from a leader's only in fields that each library names in its own way.

**Fix.** redlock draws a value for each lock, and sets the lock's expiration to 0 as it releases it. Before the last trial clone searches its heap, Node's agent finds such locks with the inspector and empties them.
A value that anything else keeps, such as the lock that `extend` returns, is still found. If a step fails, the lock counts as held.

**Test.** `TestReleasedLockOfRedlocksNeedsNoExcuse`, with an imitation; its two released locks failed first. By hand, the real redlock 4 and 5, the latter in both kinds of module: a released lock deploys, and a held or extended one is refused.

**Cost.** One more walk of the heap, in that trial clone alone.

**Open.** Another library's lock may draw its id once and be taken again under it, so its release proves nothing. Clones that share an owner release each other's locks, which is worse than a line in the manifest.
`TestReleasedLockThatStaysInAGlobalNeedsNoExcuse` is the expected failure.

**Second reading.** A tester ran the real redlock 4 and 5 with Redis on a local cluster, as CommonJS. A released lock deploys. A held or an extended one is refused, and with version 5 so is a held one beside a released one, by its own name.
Nothing was found. No older test was changed, and the new one passed 6 runs.

**Given up, after an attempt that failed.** Python's agent was changed to forget an id once `release` has been called on the object that made it, and run with an imitation. The released lock then deployed.
So did a server whose buyers' requests take that lock again, and two of its clones took it under one id, so it was dropped. The two have the same start-up and the same lock.

**Closed by [the contract](../decisions/clone-contract-servers.md).** With its manifest unchanged the program runs as replicas, and is right. The check is gone. Under `clone:` the program needs no line.
`TestProgramsThatMisledTheOldChecks` takes the place of the tests above.
