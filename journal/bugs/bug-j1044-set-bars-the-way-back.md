# J1044: `forktree set` keeps a node from going back to 0.2, though nothing was published

Found at a219218a by a model testing the operator's tools from outside.

**How it showed.** Start four nodes of c10dbb62, deploy a server, and upgrade them one at a time. Run `forktree set shop --quota
20`, and then `forktree set shop --reset`. Neither warns. Restart one node as 0.2. It exits with "this node was removed from the
cluster, or fenced; restart it to join again". 3 runs of 3. With no `set` it serves, also after a rollback, a split, a delete, a
drain and a new named token.

**Promise.** The changelog says that a node can go back to 0.2 until this version publishes something. `set` makes no revision.

**Cause.** `Adjusted` in `internal/control/catalog/settings.go` raises the function's `Format`, and nothing lowers it, even once
no value is set. `keepOldNodesOut` then evicts the node.

**Closed** with [U5](bug-u5-permits-after-going-back.md): this version does not work beside 0.2, so there is no way back to it.
