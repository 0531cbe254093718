# The shop's features and streams, tried from the documents

Ordinary programs were deployed by the documents alone: Express 4 with `ws`, Flask on two gunicorn workers, Tomcat 10.1, a
grpc-js server, a Go function, and a waiting room on Redis. The first build was 8223d56e. Clusters had 2 to 8 nodes on one
machine, and those for streams and the upgrade stood behind `deploy/haproxy.cfg`. Unless a figure says "quiet", other work kept
the load at 50 to 160 on 20 cores. Each trial ran once, so these are findings and not benchmarks.

## What broke

| Trial | Result | Since |
|---|---|---|
| Reports of 15 s hold all 12 places, and then a checkout with `priority: 10` opens | It refused 192 of 192 orders. With reports of 0.3 s it lost none of 1,594. | 927bc042: 16 of 1,117 lost (quiet), all in the first 1.1 s, when its callee refused |
| 600 event streams, each relayed by a call | Call 257 hung at the bound on connections to a host, and 18 of 760 requests got 504. With 1,500, the instances were replaced, which aborted 1,024 streams. | ca218d32: 0 of 760 (quiet) |
| One request to a replica at zero, in a site without its image (quiet) | The instance began after 0.7 to 0.8 s, and two of three requests got 429. | It begins after 0.12 to 0.18 s, and seven of seven are answered |
| `status` for a callee of that checkout | "At most 0 of 4", since it overlooked the priority that callers lend. | 4ab81aad |
| A 401 or 413 before the end of an upload in HTTP/2 | curl 7.88 showed a stream error and no status, 8 times of 8. | 1d0b1786 |
| A Go function calls `NAME.forktree.internal.` | Wrong advice to use `allow_hosts`. | 3f4d2ff0 |
| A release of three replicas on three nodes, at a quota of 3 | All three ended within 60 ms, so nothing served for one start of 3 s: 22 of 200 refused, with or without streams. | **Open.** Each node decides alone, and they need turns. |
| A server calls a function with `https` or a port | `ECONNREFUSED`, with nothing in its log. | **Open** |

The late first request was first blamed on the number of idle functions, as it showed with 80 and not with 4. That was wrong
twice over. Part was the machine's load, and with 4 functions standby had already put the image in every site. With
`--standby-mb 0` it showed with 4 too. The lead waited half a second for rights to reach a site that had no image to use them
with. It now starts an instance at once, and prefers a site that has the image. Its test fails without either part.

## What held

| Trial | Result |
|---|---|
| Rolling upgrade of three voters from c10dbb62, with that release's Express, Tomcat, Flask and Go revisions | 62,521 requests, all 200. A new deploy and a rollback to the old revision then lost none of 5,469. |
| A tenth of the handlers fail after they have answered, in Express and Tomcat | None of 27,266 answers was lost or another's. No instance that counted its orders saw one twice. |
| Uploads of 30 MB, with and without a length, in both versions of HTTP; slow ones; trailers; ranges; pipelining | Right lengths, and right hashes where the server took one. A client that left gave the server an error and not an end. |
| Handlers that fail in mid-body, in four runtimes, over HTTP/1.0, 1.1 and 2 | Never a clean end. |
| 100 to 130 streams (events, WebSocket, gRPC, relayed) through a release, SIGTERM, a drain, a pause and a kill | All ends were aborts, after `stream_grace` where that applies. Requests beside them failed only in flight at the kill, and in the release at a full quota above. |
| All four kinds of gRPC call, deadlines and binary metadata; compressed WebSocket messages of 5 MB | As documented. |
| 4,000 event streams in 2 s to the waiting room; 300 stalled downloads beside orders | None refused. Descriptors and goroutines came back to near their former counts. |
| The quota that `status` advised (18 for a peak of 12), and one of three sites killed at 100 requests a second | 4 of 2,327 lost, all in flight. |
| 200 functions at zero on six nodes | All deployed. Five seconds later each node used 6 to 13% of a core, against 1 to 2.5% with one function. Standby may still have been filling. |
| 27 odd or mistaken settings, and 31 other ways to save or type a manifest | Each refusal named its cause. |
| `forktree new` in Node.js, Python and Java; `make dist` | All deployed as clones. The checksums held, but the package had the released version's number, 0.2.0. It was not installed. |

TLS at the gateway, browsers, Jetty and container images were not tried.
