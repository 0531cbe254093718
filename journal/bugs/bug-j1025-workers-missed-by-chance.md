# J1025: a hook misses sound workers by chance, which refuses a quarter of the deploys of nginx with four workers

Found by a model testing programs and connectors from outside.

**How it showed.** The server is nginx 1.22 alone, with `worker_processes 4` and `server { listen 8080; return 200; }`, and the manifest names a
`before_checkpoint`. Of 60 deploys on two nodes that shared three cores with other work, 15 were refused: "the before-checkpoint hook did not reach processes that
hold port 8080 and accepted no connection". The advice is to turn off a lock that is off. With one worker, none of 60 was. Each replica's start runs the same
code, so by reading it fails as often. `after_clone` misses workers too, with no error, and they get it only with their first request.

**The promise.** Every worker that accepts connections gets each hook, and any program runs correctly as replicas.

**Cause,** by reading. `gather` (internal/runtime/process/workers.go) sends a worker SIGSTOP, and dials again without waiting until it has stopped. nginx waits with
`EPOLLEXCLUSIVE`, so the kernel may wake only that worker, which then stops. The server rests with the connection unaccepted, and `gather` takes that to mean
that there are no more workers.

**Fix.** `gather` waits until the worker has stopped. The cost to a start was not measured.

**Test.** `TestHookFindsEachWorkerThatWaitsExclusively`.
