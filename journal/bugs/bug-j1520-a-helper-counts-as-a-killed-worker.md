# J1520: whole answers become 502 when a server ends a child process of its own

Found by a model testing the gateway from outside. It is a regression: a219218a answers all with 200. A Python
`ThreadingHTTPServer` states no length, and renders reports in `with multiprocessing.Pool()`, which ends its processes by SIGTERM.
Beside 12 reports, 3 of 120 other buyers' orders got 502 `bad_response`, though each had run and was answered in full. With
`pool.close()` and `pool.join()` all pass.

**Promise.** An answer with no length is passed on once `ready` answers again and no worker has been killed. These children never
accept a request.

**Cause.** Since 2f5c1012, `workerWatch` follows every process in `listeners().onPort`. That is each one that has inherited the
listening socket, so any forked child. Its end by a signal fails all unframed answers that are open.

**Fix.** Where several processes hold the port, the node waits until one has accepted the connection, and only then sends the request.
Only that one's death fails the answer. If none accepts within 1 s, or the port has `TCP_DEFER_ACCEPT`, any one's still may.

**Test.** `TestOnlyItsOwnWorkersDeathFailsAnAnswerWithNoLength`.

**Cost.** Such a server's requests wait for a search of its descriptors, if it states no lengths. That was not measured.
