# A team tries the speed work

Three new programs were deployed as the documents describe, to see whether kept connections, Go's `concurrency` and patches cost an
ordinary program a right answer. Their deliberate mistakes were chosen after reading the code for kept connections.

**None was refused, and about 23,900 checked answers were right, with none wrong.** Two mistakes in a handler now cost another buyer.

The test bed was 44821816, with one site of three nodes. The nodes, PostgreSQL 15, a mock payment provider and the load shared three
cores of a busy machine, at 25 to 500 requests a second for each function. Each step ran once, so this says nothing about speed or rare races.

## What was tried

All three had `clone:` and `concurrency: 16`. Each request named its own buyer, and its status, body and headers were checked.

| Program | Its requests |
|---|---|
| Express 4 on Node.js 20, with node-postgres, `secret_env` and `repeat_samples` | A transaction around a payment, a declined one, error handlers, bad JSON, a redirect, gzip, HEAD, `sendFile` with 206 and 304, 204, an unread body, a 60 KB body, `Expect: 100-continue`, and a proxy that copies headers both ways |
| Embedded Tomcat 10.1 | `sendError`, `reset()`, a redirect, compression, HEAD, async completion and dispatch, an unread body, and exceptions before and after the header was sent |
| A Go function | Calls, cancelled calls, sleeps, panics beside other requests, a 117 KB echo, and embedded files |

Under load, each was released and rolled back. Then one node was stopped and another killed, and both were restarted. Only requests sent
to a node that was down failed. After each command returned, every answer had the new version. Each of the 3,926 confirmed orders had one
row and one charge, and the 57 that were known not to have run had neither.

An ignored `.env` under `go:embed all:site` or `site/*` was reported as left out. Embedding it by name failed the build, with the remedy.

## What one handler's mistake costs other buyers

Three requests in a hundred made the mistake. The figures count the harm to the others.

| The mistake | With kept connections | With `FORKTREE_KEEP_ALIVE: off` |
|---|---|---|
| Express passes an error on after `send`, which destroys the socket | **1 got 502**, for 11 mistakes | none, for 10 |
| A servlet throws 20 ms after it closed its answer | **7 got 502**, for 16 | none, for 20 |
| Express writes the whole length, and ends 1.5 s later | **5 waited over 1 s**, for 7 | none, for 12 |
| A servlet works for 1.5 s after it closed its answer | **13 waited over 1 s**, for 13 | none, for 18 |
| A timer writes to a finished servlet's writer, stream or headers | none, for 117 | none, for 25 |
| A proxy unzips a body and copies its old `Content-Length` | none, for 42 | none, for 14 |

The order that got 502 had been stored and charged, which `may_have_run` allows. So no promise broke, but the first four rows are a cost of
the default, and are not fixed. An answer's id proves whose it is, and not that its handler has finished.

Reading found that late bytes which were no answer at all, as the last row can make, never suspended the keeping of connections.
91c0431b fixed that before the run.

## Where the documents misled

- `servers.md` did not say that a handler which fails after its answer can fail another buyer's request.
- It said that a hook should answer 404 without `Forktree-` headers, though every request has some. It now names `Forktree-Instance`.
- Both deploys of Tomcat warned of a schedule that makes up for missed periods, and advised replacing `scheduleAtFixedRate`. The program has
  no such call. Tomcat has one, in `AbstractProtocol.startAsyncTimeout`, so its users cannot follow the advice. A `max_age` should bound the cost,
  which was not measured.
- No page says how to restart a node of a local cluster. `forktree up --help` does, but not that the cluster's shape must be given again.
  The error says so.
