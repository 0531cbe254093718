# The platform's changed code, and operators' ordinary actions

A reader who had seen none of the fixes read what changed between 1cf09d3 and 9aa7607 in the gateway, the pools, the node, the catalog, publishing, fencing,
agreed time, the API and the commands. These were then run, with each node a process and a small Go function.

| Run | Outcome |
|---|---|
| Two nodes with one voter: stopped together, in either order, and killed | clean |
| The same: a wiped machine under its old name at a new address, shrunk to one node and grown again | clean |
| Six nodes: stopped together and in turn, then shrunk to three | clean. A stop takes 12 s once etcd has lost its quorum |
| Each of three voters wiped and replaced in turn | clean |
| A new join token, and a restart without the former one | clean |
| Backup and restore with one voter and with three, and a node that is newer than the backup | clean, with the flag that the refusal names |
| A lone voter with an empty disk | refused, as it should be |
| Nodes that were off through releases, a deletion and a new deploy of the name | clean |
| `forktree up` after every process was killed, with two nodes and with four | clean |
| A rolling upgrade from 1cf09d3, a deploy, and a rollback to the old revision | clean |
| Seven rounds of deploy, scale, drain, kill and delete, counting a node's goroutines and descriptors | 86 to 90, and 69 to 72 |
| Nodes built with `-race`, under load through a split, a rollback, a drain, restarts and kills | [J552](../bugs/bug-j552-race-as-a-voter-closes.md); clean after the fix |
| 90 functions on four sites that are 120 ms apart: a drain, and a removal | [J550](../bugs/bug-j550-drain-moves-copies-one-by-one.md), [J553](../bugs/bug-j553-removal-asks-for-each-revision.md) |
| A stop whose copies cannot move in time, while buyers keep coming | [J551](../bugs/bug-j551-copies-use-up-a-stops-time.md) |

**Not covered.** Anything that takes hours, such as slow leaks or an absence of thousands of commands. Fencing, wrong clocks, TLS and client memory were only read.
No external etcd, cloned server or database was used, and the tutorial was left to its test.
