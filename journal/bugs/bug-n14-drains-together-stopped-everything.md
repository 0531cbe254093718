# N14: drains that were given together stopped everything

**Found by** a model testing the planners from outside.

**How it showed.** Three drains at once took all three nodes out of service.

**Cause.** Each looked for a node in service before any was listed as draining.

**Fix.** A node is listed as draining in one transaction with the check of its successors. It then ends no instance while no other
node is in service, unless it is told to stop.

**Tests.** `TestDrainsThatAreGivenTogetherLeaveANodeInService`.

**Cost.** The check that etcd can spare a voter is still made once, ahead.
