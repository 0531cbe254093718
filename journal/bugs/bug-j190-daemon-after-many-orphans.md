# J190: a daemon that started after many orphans was missing in clones

**Showed.** Each sample left an orphan, and the ninetieth started a daemon. The deploy warned and passed, and a clone lacked the daemon, as before [F28](bug-f28-daemons-of-folders.md)'s fix.

**Cause.** With over 32 zombies the first process stopped adopting, and a checkpoint has only its descendants.

**Fix.** A parent never stops adopting. What gives way is the warm-up, whose length is only a matter of speed: it ends once over 128 processes are unreaped, and the deploy says so.
A daemon that a later request would have started is then started by that request, in each clone. Clones still stop adopting, since nothing checkpoints them.

**Tests.** `TestDaemonThatStartsAfterManyOrphansIsCloned`, and `TestOrphansOfRequestsDoNotUseUpAServersTasks` as it was.

**Cost.** A server that leaves an orphan for each sample gets some 130 samples and not thousands, is counted for a concurrency of 1, and its clones restore that many zombies in place of some 40.

**Second reading.** Only read, and its tests run. Nothing was found; zombies that start-up leaves count too, so such a server's warm-up may end after one round of samples, which costs only speed.
