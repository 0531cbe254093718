# K65: a test failed once with "tasks: no such device"

**Found by** a full run of CI.

**How it showed.** `TestCloneReachesOnlyAllowedHostsAndReconnectsAtAPace` could not move its first process into its cgroup, while other
clusters ran on the machine.

**Cause.** The group had been removed. [S8](bug-s8-sweep-across-pid-namespaces.md) gives the same error, and no other code removes a
group that is not its own. That the failed run had such a neighbour is inferred.

**Fix.** That of S8.

**Test.** `TestOnlyGroupsOfKilledNodesAreSwept`.

**Cost, and what failed.** Nothing more.
