# J2021: a large result that is read at full speed drops to 8 bytes a call, and takes minutes

Found by a model testing clients and connectors from outside. It is in the code that came with 7af7abdd, the fix of J1828.

**Steps.** A Go function with `timeout: 4s` and `grace: 2s` flushes its head, and scans 600,000 rows of 100 bytes as fast as it can. That takes
2.4 s. About one read in fifteen has not ended after 45 s, at an MTU of 1500, 9000 or 65536. `strace` shows the node reading the database 8 or
32 bytes at a time, and the instance has a core busy. In a transaction, all rows came after 64 s, and `Commit` failed with 25P03. With the
default limits, 1,500,000 rows showed it at the fourteenth read. No fault is needed.

**Promise.** databases.md: a transaction is ended only if it is idle, or reads under 64 KiB in `timeout` plus `grace`. Results are pgx's.

**Cause.** `window.Read` gives the guest only what `backlog` holds, and refills that with `min(n, unread)`. Once the backlog is less than one
read, it is so the least that the socket has ever held since, and never grows. If the socket once has 8 bytes left, each later call moves 8. Only
an empty socket ends that, and so slow a reader never empties it. `window.read` does not count a wait meanwhile, so the window stays narrow.

**Fix.** A read that empties the backlog does not refill it.

**Test.** `TestBacklogOfAFewBytesDoesNotLimitEachLaterRead`.
