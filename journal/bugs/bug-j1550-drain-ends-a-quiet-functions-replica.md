# J1550: a drain ends the last replica of a quiet function with `min: 0`, though no other can start

Found at 675cce2a by a model testing the operator's tools from outside.

**How it showed.** On four nodes, a server with `min: 0` and `idle: 1h` exits unless a host answers at start-up. Its one replica
gets a request every 5 s. Stop the host, and drain the replica's node. The command succeeds after about 4 s, and every later request
gets 429. 2 runs of 2. With `min: 1`, or five requests a second, the drain fails and keeps the replica.

**Promise.** A draining node keeps its instances until their successors are ready, and no request is lost if the others have room.

**Cause.** `Outlook.SuccessorsFail` in `internal/plan/relief.go`, the fix of J1043, holds a drain only while `FleetWanted` is above
0. By reading, that is 0 between rare requests, though `idle` would keep the instance. `Relief.Check` then lets go after half a
second with nothing starting.

**Fix.** A start that fails shows by itself that an instance is wanted, so it holds the drain of the last one whatever the demand.
That was not enough when the node was also the planner: the next knew of no request, and started nothing. A draining node's instance
now counts as use.

**Test.** `TestDrainKeepsTheMainRevisionsLastReplicaIfNoOtherStarts`.
