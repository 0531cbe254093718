# J1915: a server whose `ready` takes over half a second passes the trial, and runs hidden requests

Found by a model testing the fixes from outside. It is a case of K47 that its fix leaves, and does not list.

**Steps.** Deploy Python's `http.server` with a handler that says `Connection: keep-alive`, reads no body, and takes 0.6 s for `ready`.
Post three bodies that are requests. The server runs all three. If `ready` takes 0.1 s, it runs none.

**Promise.** No hidden request runs. A server that answers both requests of the trial gets such bodies only if it reads before it
answers (docs/servers.md).

**Cause.** `runsHiddenRequests` waits only `probeLimit`, 0.5 s, for the second answer, however long the first took. It takes the
timeout for a pass, and remembers that for the instance's life.

**Fix.** The second answer gets twice the time that the first took, and 0.5 s more.

**Test.** `TestServerThatIgnoresCloseRunsNoHiddenRequest`, whose server now takes a second for each.
