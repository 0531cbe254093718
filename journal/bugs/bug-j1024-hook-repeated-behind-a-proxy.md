# J1024: one server behind nginx gets each hook once for every worker of nginx

Found by a model testing programs and connectors from outside.

**How it showed.** The manifest has `after_clone: /hook`, and its script runs `node server.js & exec nginx -c /app/nginx.conf`. nginx has `worker_processes 4`,
listens on the manifest's port, and passes all on to Node.js at port 3000, which counts its hooks. The deploy passes, and the one process has had `after_clone`
four times. `before_checkpoint` is repeated too, and clones are like replicas. With one worker of nginx each comes once.
[J1025](bug-j1025-workers-missed-by-chance.md) sometimes lowers the count.

**The promise.** An instance's start has one `before_checkpoint` and one `after_clone` for each worker. The recipes rely on that: they start timers and queue
workers in the hook, and on SIGTERM the recipe for queue workers waits only for the last that it made.

**Cause.** `afterClone` and `sendBeforeCheckpoint` (internal/runtime/process/hooks.go) send the hook through each process that accepts on the port, all at once.
`checkHooksReach` accepts a proxy with one process behind it, which so gets them all.

**Fix.** Where only a proxy holds the port, with one process behind it, each hook is sent once. [J1023](bug-j1023-no-hook-after-a-restart-behind-a-proxy.md) says
how a proxy is told.

**Test.** `TestServerBehindAProxyGetsEachHookOnceAlsoAfterARestart`. J1025's test now runs nginx with nothing behind it, so that each of its workers must still be found.
