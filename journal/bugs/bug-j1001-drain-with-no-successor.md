# J1001: a drain ends the only working instance and reports success, though every successor has failed to start

Found by a model testing the core from outside, at a219218a.

**How it showed.** Run four nodes, and an HTTP host that answers 200. Deploy this as `shop`, with
`runtime: process`, `command: [node, server.js]`, `port: 8080` and `ready: /`, `quota: 8`, and the host in
`allow_hosts` and in `env` as `SOURCE`. It needs the host only to start.

```js
const http = require('http');
http.get(`http://${process.env.SOURCE}/`, {agent: false}, answer => {
  if (answer.resume().statusCode != 200) process.exit(1);
  http.createServer((_, out) => out.end('42')).listen(8080);
});
```

1. One instance runs, and each node has two rights. Make the host answer 503, and send ten requests a second. All are answered.
2. Run `forktree node drain` for the instance's node. Successors start on other nodes, and exit.
3. Within seconds the working instance is ended, and the command prints "Drained n0. Stop it" and exits with 0.

Every request then gets 429 until the host is back: 105 in 11 s in one run. With the host up, the same drain loses none of 206.

**The promise.** A draining node "keeps its instances until their successors are ready, if the quota allows"
(docs/operations.md). `node drain` takes a node out of service "without losing a request".

**Cause,** by reading. `Relief.Check` (internal/plan/relief.go) counts a node as relieved once its outlook has shown no start for
500 ms. That is meant for a full quota, but the check looks at neither rights nor failures. Starts that fail quickly and back off
look the same. SIGTERM takes the same way.

**Fix and test.** As for J1043, which another model found at the same time.
