# J1023: a server that is restarted behind nginx serves without its hook

Open. Found by a model testing programs and connectors from outside.

**How it showed.** The manifest has `after_clone: /hook` and `command: [sh, start.sh]`. The script is
`while :; do node server.js; done & exec nginx -c /app/nginx.conf`. nginx has one worker, listens on the manifest's port, and passes all on to Node.js at port
3000. The hook starts a timer that sends buffered orders to a host. The deploy passes, and 20 orders arrive. One request then makes Node.js exit, and the loop
starts it again. It gets no hook, so the next 20 orders are confirmed and never sent. That was so as replicas and as clones. With the same loop and Node.js on the
port itself, all 20 arrive.

**The promise.** A worker that starts later gets `after_clone` before its first request, and a deploy is refused if a hook could miss a worker.

**Cause.** `checkHooksReach` (internal/runtime/process/workers.go) accepts one process behind a proxy. `hookedWorkers.dial` (hooks.go) goes only by the process
that accepts the node's connection, which is still the same worker of nginx.
