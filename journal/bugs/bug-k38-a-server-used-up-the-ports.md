# K38: a server used up a node's ports to a host

**Found.** By a model reading what the fix of J861 had left. In a network of 64 ports, one function's 64 short connections left
another function none.

**Cause.** A connection that the node closes first holds its port for a minute, and those of servers were not counted.

**Fix.** They count in the same ledger as Go functions'. Once a function is over its budget, `IP_LOCAL_PORT_RANGE` keeps it out of the
last eighth of the range. To refuse by the ledger alone was rejected: it cannot see a host's reset, or a name's further addresses,
and would refuse servers that work.

**Test.** `TestServerThatKeepsNoConnectionLeavesOthersTheirPorts`.

**Cost.** Such a server can open about 410 connections a second to one address, not 470. Before Linux 6.3 the option does nothing.
