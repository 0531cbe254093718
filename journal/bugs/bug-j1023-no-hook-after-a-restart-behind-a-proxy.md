# J1023: a server that is restarted behind nginx serves without its hook

Found by a model testing programs and connectors from outside.

**How it showed.** The manifest has `after_clone: /hook` and `command: [sh, start.sh]`. The script is
`while :; do node server.js; done & exec nginx -c /app/nginx.conf`. nginx has one worker, listens on the manifest's port, and passes all on to Node.js at port
3000. The hook starts a timer that sends buffered orders to a host. The deploy passes, and 20 orders arrive. One request then makes Node.js exit, and the loop
starts it again. It gets no hook, so the next 20 orders are confirmed and never sent. That was so as replicas and as clones. With the same loop and Node.js on the
port itself, all 20 arrive.

**The promise.** A worker that starts later gets `after_clone` before its first request, and a deploy is refused if a hook could miss a worker.

**Cause.** `checkHooksReach` (internal/runtime/process/workers.go) accepts one process behind a proxy. `hookedWorkers.dial` (hooks.go) goes only by the process
that accepts the node's connection, which is still the same worker of nginx.

**Fix.** Behind a proxy, the node follows the server itself (proxied.go). Before each request it checks that the hooked process still has its listener. If not,
the request waits for the next process to listen there, be ready and answer the hook. If none does within `timeout`, the instance is replaced.

**Test.** `TestServerBehindAProxyGetsEachHookOnceAlsoAfterARestart`.

**Cost, and what was turned down.** One `readlink` for each request of such a server. A proxy is told by its name: nginx, HAProxy, Caddy, Traefik or Envoy. To watch
the hook pass on loopback would need no names. But a program may act on a hook and also pass it to a helper, and then its other workers would go without. So any
other program on the port counts as the server, and must pass the hook to the helpers that it restarts.
