# J1000: a node that is stopped while a stream is open exits with that instance's right

Found by a model testing the core from outside, at a219218a.

**How it showed.** Run four nodes, with the default `--drain-timeout` and `stream_grace`. Deploy this as `shop`, with
`runtime: process`, `command: [node, server.js]`, `port: 8080` and `ready: /`, and `quota: 1`.

```js
require('http').createServer((request, out) => {
  if (request.url != '/events') return out.end('42');
  out.writeHead(200, {'Content-Type': 'text/event-stream'});
  const timer = setInterval(() => out.write('data: 1\n\n'), 200);
  out.on('close', () => clearInterval(timer));
}).listen(8080);
```

1. Open `/function/shop/events` at a node that has no instance, and keep reading.
2. Send SIGTERM to the instance's node. It cuts the stream after 32 s, and exits with 0.
3. Wait 15 s. All 50 requests then get 429, and `scale shop 1` says that the right is "stranded on unreachable nodes".

Only the node's return, removal or fencing frees the right. With `quota: 3` and `min: 3`, one of the three is stranded. With no
stream the right moves, and all requests are answered. It also moved when the stream entered at the stopping node itself.

**The promise.** On SIGTERM a node hands over its rights, and no request is lost if the others have room
(docs/operations.md, Draining).

**Cause,** by reading. The stream's 30 s begin when its instance is retired, a second or two into the drain. So they end after
`--drain-timeout`, but within the 3 s of `closeTime`. In `shutDown` (internal/node/shutdown.go) the first `settle` has a context
that has ended, and the right is still in use. The second is reached only if `late`, which is false. The instance ends, and the
node exits without waiting for the gift. Any request or `grace` that ends just after the timeout should do the same.

**Fix.** They are passed on whenever the drain has run out of time, with a limit of their own.

**Test.** `TestANodeWhoseDrainEndsAStreamPassesItsRightOn`.

**Cost.** Such a stop may take up to 5 s longer.
