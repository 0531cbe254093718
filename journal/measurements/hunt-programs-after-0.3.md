# Programs and connectors, tested from outside after 0.3

A model tested a219218a for about 25 minutes, with real nodes on three cores of one machine. It found J1020 to J1032, whose pages are among
[the bugs](../bugs/README.md). Causes come from reading, and no fix was tried. Each run below was made once.

## What held

- **Container images.** Three Python functions, two of them cloned, shared two layers, and two of them replaced and deleted some of those files. Four nodes in two
  sites had 200 MB for standby. There were 19 deploys, and nodes were killed or paused 15 times. All 6,154 answers had the right hash for their file, or rightly
  found none. Four requests got 502, and 392 a failed connection, since clients also asked nodes that were down. Each start-up tried 150 random writes, renames,
  links and deletions, and after each deploy an instance had the same contents, modes and times.
- **Streams over TLS, behind the shipped HAProxy configuration.** Eight clients in HTTP/1.1 and HTTP/2 sent up to 1.5 MB to a cloned server with a `max_age` of 40 s,
  which echoed it. Four nodes were killed, stopped or paused 16 times in 100 s. Of 3,062 requests, 2,812 came back exact, 231 were given up by their clients on
  purpose, and 19 got an error or an abort. None hung, ran twice, or ran though it was said not to. No handler took a short body for whole, and no random number
  came twice.
- **`connection_limits`.** In that run every request connected to a host with a limit of 5. The host never had more.
- **Spares.** gunicorn was scaled out 40 s after its deploy, on nodes that keep spares. Both clocks of the new clones were true. Five kinds of overdue sleep ended at
  once, and those not yet due ended on time. Each clone had its hook once, and read a secret that had been replaced meanwhile.
- **Hooks, in replicas.** Each worker had had `after_clone` exactly once when it answered, also after one had died: gunicorn with `--preload` or threads and
  `--max-requests`, Puma, Node's `cluster`, and Node.js in a shell's loop. Three set-ups of uWSGI were refused, as documented.
- **A database's new address.** After `secret set`, no write went to the former database.

## Leads

- A deploy that raises `connection_limits` fails while the old limit is in full use, since its trial is held to the old one. That was seen twice. It is not filed,
  because docs/servers.md says to leave room for a deploy, but then the limit cannot be raised just when that is needed.

The rest were only read.

- A server's request to cancel a PostgreSQL statement needs a connection, and so a permit. With the limit in full use the statement would go on.
- Permits have no fairness between nodes. One whose connections always wait keeps all that it has.
- `DISCARD ALL` after each loan throws a sequence's cached values away, so one with `CACHE 1000` would be used up a thousand times sooner.
- A server sees one address for a host that has several. So libpq's `target_session_attrs` could not choose among them.
- A Go function's `ResponseHeaderTimeout` also bounds the answer's body, and `Response.TLS` is nil. docs/go-functions.md lists neither.
- A worker that replaces its program by `exec` keeps its process's identity, and would get no second hook.
- A Volume `/var` would make `/var/tmp` and `/var/cache` read-only, as in J1030.
- Not tried: other poolers and later PgBouncers, WebSocket over TLS, cut links under `connection_limits`, the 32-bit seeds of C's and PHP's generators, and
  streamed calls between functions.
