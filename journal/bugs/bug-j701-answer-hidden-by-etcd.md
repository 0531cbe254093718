# J701: an error from etcd hid that a silent node had answered

**How it showed.** Found by a reader of [J670's fix](bug-j670-fenced-after-its-cut-healed.md). A node answers one of the last probes before it would be powered off, and etcd then fails to say its incarnation.
The attempt ended with etcd's error, so the node's silence did not start again. It could be fenced at the next attempt, on a silence that it had broken, though only if that attempt's own probes found it silent.

**Cause.** `fence` returned etcd's error before it looked at the probes.

**Fix.** It looks at the probes first. That costs nothing.

**Test.** `TestNodeThatIsBackIsHeardThoughEtcdFails` failed without it. It was not tried on real nodes.

**Second reading.** Only read. The probes now stop at the same point or earlier, and an answer can only spare the node. No existing test changed, and the new one passed eight times.
