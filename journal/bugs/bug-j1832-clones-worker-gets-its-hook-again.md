# J1832: a clone's worker whose threads start programs gets `after_clone` again and again while it serves

Found by a model testing hooks from outside. A cloned gunicorn has two workers of four threads, and each request calls `subprocess.run`. Within 800
requests from eight clients, one worker got the hook 13 and 16 times in two runs. A hook that makes a buffer, an id or a timer does so again each time.
As replicas, or with no `subprocess`, each worker got one in over 19,000 requests.

**Promise.** servers.md: the hook is a step of the start, and a worker gets it before its first request.

**Cause.** `Cell.Holder` returns the lowest-numbered process that has the connection. Until its `exec`, a child has all of its parent's. In a clone, new
processes are numbered from the bottom again, so worker 1006 had child 12. `hookedWorkers.ensure` takes the child for a new worker, and the parent gets the hook.

**Fix.** `Cell.Holder` goes up from the process that it finds, for as long as the parent has the connection too.

**Test.** `TestWorkerWhoseChildHasItsConnectionsGetsOneHook`.

**Cost.** The supervisor's descriptors are read once more for each connection.
