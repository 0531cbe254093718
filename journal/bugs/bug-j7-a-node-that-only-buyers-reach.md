# J7: a node that only its buyers reach is fenced while it sells

**How it shows.** With `--fence-command`, one node of four is cut from the others on both its ports, and still gets buyers. When demand needs its rights, the command is run for it.

**Cause.** Fencing goes by probes from other nodes, and [asks for a neighbour that could once see the gateway](bug-i2-fenced-behind-balancer.md). Such a neighbour now sees silence.

**Why no fix is possible here.** Take two histories: in one the machine loses power, and in the other it loses every other node at that moment. No packet from it reaches any node in either, so all nodes
decide alike. Sparing it in the second means never fencing a dead machine, which is the default, with no command set. The node could stop selling by itself, but its buyers would lose the same.
Only the load balancer knows, and the operator's command can ask it. The quota holds either way, and no answer is wrong.

The same goes for a node that only members cut from the lead still reach, since the lead [asks those that it can dial](bug-j840-fenced-though-other-sites-reach-it.md). To ask through others would narrow that, and was not tried.

**A node that comes back** was also powered off if it did so at any time while the command ran. The lead now tries its peer port every 100 ms meanwhile, and kills the command on an answer
(`TestCommandIsKilledIfItsNodeComesBack`, which failed without that). What remains is the last 100 ms and one handshake before the command acts, and an order that it has already given.
That costs ten dials a second for each command. If a killed command's order takes effect after all, the rights wait for a second command, some 6 s later.

**Test.** `TestNodeThatOnlyBuyersStillReachIsSpared`, an expected failure.

**Second reading.** Only read. The two histories are alike to every other node, so the argument holds.

**Now an assumption.** Since it has no fix, it left the known issues, and is stated with [its promise](../../docs/promises.md#5-the-functions-instance-quota-is-never-exceeded), with what an operator should do.
In place of the expected failure, `TestNodeThatOnlyBuyersStillReachSellsOnIfTheCommandRefuses` has the same cut, and checks what does hold: the command is run, and when it refuses, the node is not fenced and sells on.

Open. Since [K64](bug-k64-four-faults-that-no-test-showed.md) it is a known issue again, and that test also reports it as an expected failure.
