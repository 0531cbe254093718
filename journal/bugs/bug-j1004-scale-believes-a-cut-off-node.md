# J1004: while the first node of a login is cut off, `scale` says that a deployed function does not exist

Open. Found by a model testing the core from outside, at a219218a.

**How it showed.** Run four nodes, of which n0 to n2 are voters, each in a network namespace. A cut drops all packets
between nodes, and none of clients or commands. Any server will do.

1. Deploy `old` with `quota: 1`, with its right not on n3. Cut n3 off, and wait 7 s.
2. Set `FORKTREE_API` to n3, n0 and n1, in that order, with the cluster's own token.
3. `deploy` of a new function `shop` and `set old --quota 6` succeed, and `list` shows both.
4. `scale shop 2` fails: "no function is named "shop"; `forktree list` shows those that are".
5. `scale old 3` fails: "1 of the quota's 1 rights are stranded on unreachable nodes; bring those back, or remove them".

Both answers are false of the cluster, and neither says that the node lacks etcd. The nodes that it advises removing are the
healthy ones. With n0 first in the list, both requests end as ready.

**The promise.** A node that is cut off "may cost time, but never a right answer" (docs/promises.md).

**Cause,** by reading. `Client.Scale` (internal/control/api/client/scale.go) uses `anyNode`, which takes the first node that answers a
ping. Other changes and lists go on to a node that has etcd. `OrderScale` and `scaleOutFor` (internal/control/api/scale.go) then use
`viewWith`, which trusts the cache. `currentViewWith` would not say that a function is missing without etcd.
