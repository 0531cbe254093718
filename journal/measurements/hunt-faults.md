# A hunt with new kinds of fault

At 6c59824, with the [outside checker](promise-checks.md) and new scenarios: three to six nodes, each a process, under load, on five cores of a crowded machine. Most ran once or twice.

| Fault | Outcome |
|---|---|
| Loss of power on ext4, which drops unsynced writes: all nodes just after each kind of command, again during their recovery, and single nodes | held |
| A disk that gives errors for everything, under a running node | held |
| A disk whose writes hang | [J490](../bugs/bug-j490-hung-disk-holds-a-deploy.md) |
| A holder whose reads hang | [J491](../bugs/bug-j491-holder-waits-for-its-own-disk.md) |
| A log that nobody reads | [J492](../bugs/bug-j492-unread-log-stops-a-node.md) |
| A secret replaced while the node that took a server's snapshot has a full disk, or no etcd | [J493](../bugs/bug-j493-rotation-stuck-on-one-node.md) |
| No free descriptors, or up to twelve, during deploys, lazy scale-outs and new secrets | [J494](../bugs/bug-j494-secret-file-not-replaced.md) |
| Drawn at random, up to three at once: TCP resets, freezes within 7% of 0.25 to 5 s, or near 10 to 30 s, crash loops, a kill or freeze during a stop, many stops at once, two nodes that swap addresses, stored copies deleted or swapped | held; not every kind came up in each run |
| Restarts on a folder that is read-only or another node's, or has a damaged `peers.json`, checkpoint, log or database | held; a read-only one is refused |
| Up to four operators who race with `deploy`, `snapshot`, `rollback`, `delete` and `scale` on one name | held |
| Nodes built with `-race`, under racing commands and the random faults | no race in 75,635 requests |
| A rolling upgrade from 1cf09d3, with commands through old and new nodes | held; a module from the old SDK is then refused, as documented |
| 60 unusual requests and answers, against the same Node.js server run plainly | no wrong answer. Trailers, a status of 999 and an answer over the limit give errors, and `OPTIONS *` gives 404 |

A node that was killed in the moment after a function's first deploy had its whole quota, and the function was down until it returned, as [the promises](../../docs/promises.md#not-promised) allow.

Each finding's scenario held on its fix.

## A second hunt

By another reader, after those fixes, each once. It found a hole in J490 and one in J493, which are on their pages.

| Fault | Outcome |
|---|---|
| Three external etcd 3.4 servers with client certificates, under load and deploys: compacted behind a frozen node, each member replaced in turn and defragmented, one frozen | held; 2,438 requests, all correct |
| A backup of that cluster by the recipe, under load and deploys, restored on empty folders | held; the quota filled, and a rollback worked |
| Four publishers in one process with a grace period of 20 to 600 ms: 1,444 attempts to publish, 554 rollbacks and changes of traffic, and 680 copies deleted | no kept revision was ever without a copy, and each ended with two |
| A transfer that outlasts the grace period | [J610](../bugs/bug-j610-copy-collected-while-it-is-sent.md) |
| A deploy of 600 MB over 40 Mbit/s | held; one transfer, of 126 s |

Two tests had each failed once, and their messages were lost, so their causes are not certain.
`TestSiteThatIsCutFromAHolderFetchesFromAnother` passed six times on five crowded cores. With its nine nodes and six busy loops on one core, a run failed because buyers got 429 before the instances were ready.

That test also failed once, losing 12% to 429, on a shared machine of 32 cores at a load of about 70. The cause was not established.
At loads of 40 to 54 it lost nothing in three runs, nor did c10dbb62 in three between them.
`TestSlowFaultsStartACloneOnlyIfAskedTo` passed 60 times under `-race`. It failed only when its process was frozen again and again for 2 or 3 s, with under a second between: each freeze breaks the links, and the fetch gives up.
Neither test was changed.

Not covered: going back to an older version, TLS at the gateway, a throttled disk, and a backup of embedded etcd under load. Rot in a running voter's database came later, as [J940](../bugs/bug-j940-rot-in-one-voter-spreads.md).
