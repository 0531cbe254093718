# J100: a recovery that lost nothing stopped healthy nodes

**How it showed.** On nine nodes, one voter was frozen and another was restarted with `--recover-catalog`. Nothing was lost, yet three of the eight running nodes exited.

**Cause.** The fix for [I3](bug-i3-recovered-history.md). A node without etcd stopped as soon as a peer told it of a new epoch. After a recovery that is most nodes, since each asks its peers more often than it finds the right voter.

**Fix** (`catalog/secondhand.go`). Such a node gives etcd 16 s to say whether it has lost anything. In the same run no node then exited.

**Test.** `TestNewsOfAnEpochStopsOnlyANodeThatStaysWithoutEtcd` fails without the wait.

**Cost.** A node that did see a lost release, and reaches a peer but not etcd, serves it for those 16 s more.

**Third reading.** Only read. A node keeps the news if an etcd of its own epoch then answers, and exits at once when it next loses that etcd; before the fix it exited on the news.
