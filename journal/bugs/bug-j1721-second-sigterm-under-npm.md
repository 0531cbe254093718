# J1721: under `npm start`, a server whose script passes SIGTERM on gets a second, and loses its confirmed orders

Open. Found by a model testing the fixes from outside. It is a regression from 675cce2a, and the cost that J1529's page names.
`npm start` runs a script with `node server.js & trap 'kill -TERM $pid; wait $pid' TERM; wait $pid`. The server saves its orders under
`process.once('SIGTERM')`, in 4 s of a `grace` of 10 s. After `forktree delete`, 20 of 20 are lost. All are saved if that takes 1 s,
or if the script is the command itself.

**Promise.** A server gets SIGTERM after its last request, and is killed only after `grace`. docs/servers.md says that further
signals go to processes that have lost their parent.

**Cause.** Since a6f8bd9f, `termination.isAbandoned` counts any shell as gone after a quarter of `grace`, even one that has run its
trap and waits for the server. The second signal finds no handler.
