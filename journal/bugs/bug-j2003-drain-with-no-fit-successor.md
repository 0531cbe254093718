# J2003: `node drain` ends a function's last instances though no other node can run it

Found by a model testing the core from outside.

## Steps

1. On three nodes, deploy a Node.js server with `clone: true`, `min: 2` and a quota of 8.
2. Drain n0, give it another build of Node.js, and restart it. Do the same with n1. Both are now unfit, and n2 sells alone.
3. Run `node drain n2`.

It says "Drained n2" after three seconds, and exits with 0. No instance is left, and every buyer gets 429. If the other nodes keep
their Node.js, nobody is refused. This is how a rolling upgrade of libc or of a language ends, unless the operator deploys halfway.

## Promise

docs/operations.md: "`node drain` ends no instance while its successors fail to start, or while no other node is in service."

## Cause

An unfit node reports a ceiling of 0, so no start is tried, and none fails. `Relief.Check` then relieves the node after half a second,
`Succession.Fails` sees no refusal, and `lackOfSuccessors` asks only about secrets and hosts. `recipients` counts unfit nodes.

## Fix

Before a drain ends a function's last instances, it asks the nodes in service that have etcd whether they fit the snapshot, until one
does. If none does, it waits and says so. A deploy through an upgraded node lets it go on. SIGTERM and `node stop` do not wait.

It does not go by a ceiling of 0, since that also stands for memory which a planner frees only once the rights have moved.

Test: `TestDrainKeepsTheLastInstancesUntilAnotherNodeCanRunThem`. In the steps above, the drain now fails, and all 253 buyers were
answered.
