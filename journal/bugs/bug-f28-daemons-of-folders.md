# F28: clones of a folder lacked its daemons

**Seen.** A daemon that reloads prices was missing in clones, which kept the old price. The deploy only warned.

**Cause.** CRIU saves the first process's descendants, and only an image's first process adopted daemons.

**Fix.** Every server's first process is a subreaper.

**Test.** `TestFolderKeepsItsDaemonsInClones`, which replaces the test of the warning.

**Cost, and what is left.** As in a container without an init, an orphan that ends stays a zombie unless the first process reaps it. So a clone with over 512 is
replaced before they use up its tasks (`TestCloneThatReapsNoChildrenIsReplacedInTime`).

**Second reading.** Ran Redis as a daemon, a double fork, and orphans in sessions and groups of their own, all of which clones keep. But a folder's server that leaves an orphan for each request, as PHP's `exec("notify &")` does, ran out of tasks in a warm-up of 1,500 requests, which it had passed before the fix. Now the node has the first process stop adopting, by ptrace, once over 32 wait to be reaped (`TestOrphansOfRequestsDoNotUseUpAServersTasks`, and by hand with PHP and Node.js); a daemon that such a server starts later in its warm-up is only warned of.

**Third reading.** Stopped a C program in this way 600 times, outside a cell: its sleeps, polls, signal mask and 5,000 queued signals were unharmed, while `epoll_wait` and a read with a time-out gave `EINTR`, as after any stop. By reading, each clone of a snapshot with over 32 zombies is stopped so once. The late daemon is now [J190](bug-j190-daemon-after-many-orphans.md).
