# I2: a node that only its balancer reached was powered off while it sold

**How it showed.** Gateways were open to the balancer alone. A node that was cut from its peers sold until it was powered off, 3.8 s later.

**Cause.** A witness's failed probe was taken as proof, though that witness could never have reached the gateway.

**Fix.** With a fencing command, each node keeps track of which of its site's gateways it can reach (`fence.Witness`). It forgets one that is silent while its node's peer port answers, and warns after a minute of that. A gateway that it has not seen is reported as `Unseen`, which proves nothing, and the lead's event says which port to open.

**Test.** `TestNodeThatOnlyItsBalancerReachesIsSpared`, and `plan/fencing/testdata/proof.txt`.

**Cost and limits.** One request to `/healthz` from each neighbour every 15 s, and one new value in the witnesses' protocol. A neighbour that has restarted since the node died cannot testify. If a node loses all other nodes on both ports at once and keeps its balancer, every probe gives what a dead machine gives; no rule that rests on probes can tell them apart (known issue J7).

**Second reading.** Read, and its test rerun; nothing new found. During an upgrade, an older witness still calls an unseen gateway silent.
