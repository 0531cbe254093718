# J1302: a worker beside a server that outlasts its grace gets no SIGTERM, and loses confirmed orders


Found by a model trying to break the fixes.

**How it showed.** The command is `sh start.sh`, which runs `node worker.js &` and then `node server.js`, with `grace: 5s`. The server passes each order to the worker,
which keeps it and sends all to a host at SIGTERM. At its own SIGTERM the server calls `server.close()`, and has one connection to the worker still open. A release
lost all 20 confirmed orders, in both runs, with a `work-cut-off` event. At a219218a none was lost, and the instance ended in 0.2 s. None is lost if the server calls
`process.exit`. It is a regression from the fix of Z3.

**The promise.** A stopping instance gets SIGTERM and its `grace`. docs/servers.md gives the order of the signals, but not that a process may get none.

**Cause.** `termination.advance` (internal/runtime/process/warden/termination.go) signals the other processes only once all that serve have ended, with no limit in
time. If a server lingers, they get only the SIGKILL at the end of the grace.

**Fix.** The others wait for the server for half of `grace` at most.

**Test.** `TestWorkerBesideAServerThatNeverEndsGetsItsSIGTERM`.
