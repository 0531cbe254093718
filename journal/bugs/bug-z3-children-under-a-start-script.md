# Z3: under a start script, a server's child processes got no grace

**Found by** a model running a shop's real work.

**How it showed.** Under `sh start.sh` or `npm start`, a child that sends orders in batches died at once, and 20 of 20 confirmed orders
were lost.

**Cause.** The shell ends at SIGTERM, and the warden then signalled every process.

**Fix.** The warden signals only processes that have lost their parent, once each. Those that lead to the function's port come first,
and the others when they have ended. See `warden/termination.go`.

**Test.** `TestProcessesThatAServerStillNeedsOutlastItsStartScript`, in replicas and clones.

**Cost, and what failed.** A process beside the server may have only half of `grace`. Signalling all orphans together was
not enough: it ends a proxy beside the server, or the reader of its log.
