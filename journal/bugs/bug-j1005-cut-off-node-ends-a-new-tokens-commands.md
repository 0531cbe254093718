# J1005: while the first node of a login is cut off, commands are told that the cluster does not have a new token

Found by a model testing the core from outside, at a219218a.

**How it showed.** Run four nodes, of which n0 to n2 are voters, each in a network namespace. A cut drops all packets
between nodes, and none of clients or commands.

1. Cut n3 off, and wait 7 s. Run `token create ci --role deployer` through n0.
2. Set `FORKTREE_API` to n3, n0 and n1, in that order, and use the new token.
3. `list`, `deploy` and `secret list` each fail at once: "the cluster refused the API token: it has no such token".

n0 takes the token. With one that was created before the cut, the same commands pass over n3 and succeed. `token create` does warn
that an unreachable node refuses the token, but the later error names no node, and no other is asked. So a rotation during a cut
stops every pipeline that lists that node first.

**The promise.** A node that is cut off "may cost time, but never a right answer" (docs/promises.md). Named tokens "are refused
there", and work on the other nodes (docs/operations.md).

**Cause,** by reading. `byBearer` (internal/control/api/guard.go) answers "unauthenticated" from the cache, before `confirm` has found that
the node cannot tell. `pick` (internal/control/api/client/failover.go) takes that code from one node as final.

**Fix.** A command gives up on its token only once three nodes, or all, have refused it. So a wrong token can leave three entries in
the audit log, and a cut that takes the first three nodes of the list still misleads.

**Test.** `TestCutOffNodeMisleadsNeitherABalancerNorANewToken`.
