# J7: a node that only its buyers reach is fenced while it sells (open)

**How it shows.** With `--fence-command`, one node of four is cut from the others on both its ports, and still gets buyers. When demand needs its rights, the command is run for it.

**Cause.** Fencing goes by probes from other nodes, and [asks for a neighbour that could once see the gateway](bug-i2-fenced-behind-balancer.md). Such a neighbour now sees silence.

**Why no fix is possible here.** Take two histories: in one the machine loses power, and in the other it loses every other node at that moment. No packet from it reaches any node in either, so all nodes
decide alike. Sparing it in the second means never fencing a dead machine, which is the default, with no command set. The node could stop selling by itself, but its buyers would lose the same.
Only the load balancer knows, and the operator's command can ask it. The quota holds either way, and no answer is wrong.

The same goes for a node that only members cut from the lead still reach, since the lead [asks those that it can dial](bug-j840-fenced-though-other-sites-reach-it.md). To ask through others would narrow that, and was not tried.

**Test.** `TestNodeThatOnlyBuyersStillReachIsSpared`, an expected failure.

**Second reading.** Only read. The two histories are alike to every other node, so the argument holds.
