# J2145: a clone's rollback is refused when its database has no connection to spare

Found by a model testing rollbacks from outside.

Open. It is a regression of 8bc75096, which J2141's fix leaves: at c03f4e22 the same rollback succeeds in 4 s, and no buyer is refused.

## Steps

Take those of [J2141](bug-j2141-rollback-refused-at-a-connection-limit.md), with no `connection_limits`. The database itself takes six
connections, as with `max_connections`, and the quota of 6 keeps the server within that.

`rollback` fails, and blames the secret, which is sound. The bad revision goes on selling, and no flag overrules the trial. Without the rotation
the rollback succeeds. A bad revision that leaks connections would fill its database in the same way.

## Promise

docs/releasing.md: `rollback` returns to the code that had the traffic before.

## Cause

The trial clone runs beside a full quota, and `Publisher.tryClone` takes any failure of its hook for the secret's, except a missing permit.
The rollback itself would work, since an old instance ends before its successor starts.

## Tried

After a failed trial, the revision that has the traffic was tried too, and the rollback went ahead if that failed as well. These steps
then ended well, with all 68 buyers served. But a value that neither revision takes fails both trials in the same way. With that, the rollback
ended the running clones, and at 50 s every node answered 429. Without the second trial it is refused, and they go on selling. The change was dropped.

## Why it stays

A node cannot tell a full database from a refused login: the hook fails, and the reason may be under TLS. Undoing the trial would bring back
[J2040](bug-j2040-rollback-of-clones-with-a-changed-secret-file.md), which stops the function, where this changes nothing and shows what the
hook printed. `TestRollbackOfClonesWorksThoughTheirDatabaseIsFull` is an expected failure.
