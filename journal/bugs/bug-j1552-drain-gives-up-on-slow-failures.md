# J1552: a drain ends the last working replica if its successors take some seconds to fail

Found at 675cce2a by a model testing the operator's tools from outside.

**How it showed.** On five nodes, a server's start hangs unless a host answers, and its `warmup_timeout` is 8 s. Stop the host, and
drain the node of its one replica, under ten requests a second. The command succeeds after 28 s, and requests then get 429. 3 runs
of 3, and 2 of 4 with 10 s. With the default `warmup_timeout` and a start that exits after 8 s, as on a connection's timeout, the
command fails after 60 s and says that the node waits. In 1 run of 3 the node then ended the replica by itself, at 122 s. If starts
fail at once, or hang for the default two minutes, the replica stays.

**Promise.** `node drain` ends no instance while its successors fail to start.

**Cause.** By reading, `run` in `internal/node/drain.go` asks `SuccessorsFail` once, when `warmup_timeout` has passed. That knows of
a failure only for the 2 s of `RefusalLasts`, and a start is overdue only after 10 s. If the next attempts are between those ages,
nothing holds the drain.

**Fix.** The draining node remembers a failure for as long as further starts are under way, and 10 s more.

**Test.** `TestSuccessorsThatAreSlowToFailHoldADrainUntilOneIsReady`.
