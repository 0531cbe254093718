# J1504: a host that is within a lowered `connection_limits` is then given more connections than it allows

Open. Found at 675cce2a by a model checking the promises from outside. Three nodes run. A Node.js server on n0 limits a host to 100
connections, and keeps 8 open. A second server is deployed with a limit of 10 for that host, and runs on n1. Six seconds later it asks for
10 connections. The host then has 17, and still has them 20 s later: 2 of 2 runs, with no fault. If both manifests say 10 from the start,
it has 10.

**Promise.** Functions "share the lowest of their limits" (docs/servers.md), and "a lowered limit holds as connections close"
(docs/promises.md). Here none had to close, and those that break the limit were opened after it was lowered.

**Cause,** by reading. Permits have numbers, which `claims` (internal/control/catalog/permit.go) draws at random below the limit. So most of
n0's are 10 or more. n1 takes every free number below 10, and does not count other nodes' permits above it. n0 keeps those for as long as
its connections are open.
