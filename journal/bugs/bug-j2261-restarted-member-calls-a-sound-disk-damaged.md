# J2261: a restarted member calls a sound database damaged

Found by a model that ran the tests on crowded cores.

**How it showed.** `TestLogIsPurgedOnlyBehindTheCheckpoint` gave up waiting for the log to be purged, in 3 of 8 runs beside 24 to 28 busy loops on two cores.
After the test's restart, the member had ended with "the database is damaged, so check this disk: it claims to end with entry ...". Its recovery
wrote a new log, which put etcd's own snapshot off by 10,000 entries. Nothing was lost.

**Cause.** Before a checkpoint, a member checks that its database ends with no entry beyond the committed one. But etcd counts that index up as it
replays its log, and does not flush its note of it. So a member that is restarted on the same database knows less than it has applied, until
it has a leader. The first checkpoint is due after 0.5 s. A node restarts its member in that way when it has no leader and another voter asks for its disk.

**Fix.** A database that is ahead of the committed index counts as damaged only if it is also ahead of the log.

**Cost.** Rot that moves the database's index to one of the log's unconfirmed entries is no longer told from such a restart.

**Wrong guess.** That the test's many restarts add so many entries that too many segments follow etcd's snapshot. It passed with 30 restarts.

**Test.** `TestRestartedMembersDatabaseMayBeAheadOfWhatIsConfirmedButNotOfItsLog`.
