# J1580: at a full quota, a drain ends the last instance though no successor can start

Open if the host takes connections and fails its calls.

**Found by.** A model trying to break the fixes left it as a lead, and the model that fixed it made it show.

**Seen.** A server with `quota: 1` needs a host as it starts. With that host down, `node drain` succeeds, and the function has no
instance until the host is back.

**Cause.** A drain keeps an instance whose successors fail. With no spare right none begins, so none fails.

**Fix.** Before it ends a function's last instances, the drain checks that the secrets of its start are set, and that each host which
answered that start takes a connection. It waits otherwise, and says for what.

**What is left.** Only a start shows whether a start works, and with one right a second instance would exceed the quota. A trial with
no right, as a deploy has, would be a new exception to that promise. Refusing all such drains would stop ordinary maintenance.
Hosts under `connection_limits`, a Go function's databases and the hosts of a hook are not tried.

**Test.** `TestDrainKeepsTheOnlyRightsInstanceWhileItsHostIsDown`, whose second half is an expected failure.
