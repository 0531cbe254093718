# J190: a daemon that starts after many orphans is missing in clones (open)

**How it shows.** Each sample leaves an orphan, and the ninetieth starts a daemon. The deploy warns and passes, and a clone lacks the daemon, as before [F28](bug-f28-daemons-of-folders.md)'s fix.

**Cause.** With over 32 zombies the first process stops adopting, and a checkpoint has only its descendants.

**Why it is open.** No fix was tried. Refusing every process that has left the server's would also refuse the harmless orphan of the last sample, and adopting on used up the server's tasks.

**Test.** `TestDaemonThatStartsAfterManyOrphansIsCloned`, an expected failure.
