# F26: threads ran out far below 1,024

**Seen.** With a thread for each request and `memory_limit_mb: 256`, 95 of 250 requests failed.

**Cause.** `RLIMIT_DATA` counts each thread's whole stack.

**Fix.** It is set only where there is no cgroup. A clone on such a node is given it as it starts, if the node has `CAP_SYS_RESOURCE` (not run).

**Test.** `TestThreadsStacksDoNotCountUntilTheyAreUsed`. `TestCloneIsConfined` now expects a mapping of 2 GB to fail only without a cgroup.

**Cost, and what is left.** A snapshot from before keeps its limit until it is deployed again. Nodes without cgroups keep the low ceiling.

**Second reading.** Ran the reproduction. `TestCloneIsConfined` had to lose its check of a mapping under a cgroup, since that limit was the bug; it still shows that a clone which touches too much is killed. A node without cgroups was only read.
