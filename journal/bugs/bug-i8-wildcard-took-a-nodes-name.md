# I8: a wildcard host took a node's own name

**How it showed.** Nodes were named like `edge1.example.com`, and a function had `hosts: ["*.example.com"]`. `forktree invoke payments` got a 200 from that function.

**Cause.** A gateway looked at the host first, and did not know its own name.

**Fix.** At the name that a node advertises, `/function/NAME/` goes to that function, before any wildcard, exact name or `--domain`. Other paths still go to the host's function,
so a single machine may advertise the name of its shop.

**Test.** `TestAtANodesOwnNameAPathNamesItsFunction`. The case that first showed it was run again on real nodes, and passed.

**Left.** A node knows one name of its own. A balancer's name under somebody's wildcard is that function's.

**Second reading.** Only read, and its test run. Nothing was found.
