# N14: drains that were given together stopped everything

**Found by** a model testing the planners from outside.

**How it showed.** Three drains at once took all three nodes out of service.

**Cause.** Each looked for a node in service before any was listed as draining.

**Fix.** A node is listed as draining in one transaction with the check of its successors. It then ends no instance while no other
node is in service, unless it is told to stop.

Whether etcd can spare a voter was also checked only ahead. Now `node drain` checks again at its end, and a node that was told to stop
stays as a voter until etcd can spare it.

**Tests.** `TestDrainsThatAreGivenTogetherLeaveANodeInService` and `TestVoterThatEtcdComesToNeedDuringItsDrainStays`.

**Cost.** Such a node serves nothing meanwhile. It exits on a signal, on `node stop --force`, or once etcd has had no quorum for 15 s.
