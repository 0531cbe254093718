# J2340: a Go function's rollback is refused while the bad revision keeps the node's database connections busy

Found by a model testing a fix from outside. It is a regression of 2b35ff12, the fix of
[J2240](bug-j2240-go-functions-rollback-is-not-tried.md).

A Go function has `databases: [orders]`, and exits if `SELECT 1` fails in its `AfterClone`. Revision 2 has a statement that outlasts
the `timeout`, and buyers keep coming. The secret `orders` has been set since revision 1's deploy, to a sound value. `rollback` is
refused through each of the three nodes, as replicas and as clones: "none of this node's 4 connections to orders was to be had in 5s".
No purchase works, and no flag overrules the trial. PostgreSQL has 12 of its 100 connections open.

If the secret is not set again, or at 4327ddd3, the same rollback succeeds in 21 to 28 s and sales resume. With a statement of 4 s
the trial got a connection in time, in both of two runs.

**Promise.** docs/releasing.md: `rollback` returns to the code that had the traffic before. The known issue
[J2145](bug-j2145-rollback-refused-at-the-hosts-own-limit.md) names only servers, and its advice to leave the database a spare
connection does not help here.

**Cause.** The trial queues in the node's `pgpool`, whose `database_connections` count for all releases together, behind the revision
that is to be replaced. `Publisher.tryInstance` takes the failure for the secret's. It excuses `ErrNoPermit`, which is the same case
for a server ([J2141](bug-j2141-rollback-refused-at-a-connection-limit.md)), but only the process runtime returns that. Unlike in J2145,
the node knows the reason, since `pool.borrow` itself gave up.

**Fix.** A Go instance whose start fails while a call waits for a connection, or after one has given up, reports `ErrNoPermit`, as a server does. The
trial then decides nothing, and the rollback goes ahead. Such a rollback is not tried with the new secret, which is
[J2162](bug-j2162-untried-rollback-at-a-connection-limit.md). On real nodes it now succeeds, and sales resume.

**Test.** `TestStartSaysIfAnotherReleaseHeldItsDatabaseConnections`.
