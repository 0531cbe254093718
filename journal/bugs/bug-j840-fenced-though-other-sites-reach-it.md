# J840: a node was powered off though other sites still reached it

**How it showed.** Found by the last [run of the promise checker](../measurements/promise-checks.md), once. A node lost its links to the lead and to the one other node of its site, and was powered off 4.8 s later.
In its last 2 s it had sold 447 times, and had exchanged requests with four other nodes. The quota held, and no answer was wrong.

**Cause,** by reading. `Fencer.choose` hears only the lead's probes, and those of witnesses in the node's own site. Unlike in [J7](bug-j7-a-node-that-only-buyers-reach.md), another node could have told it from a dead one.

**Fix.** In the second before the command, the lead asks every other member to try the node's peer port, and those of its site its gateway too. Any answer spares it and starts its silence again.
Later rounds ask only the member that it answered. The nodes that one round would power off share one such canvass. A lead that was held up for a second meanwhile runs no command, and tries again after 5 s.

**Test.** `TestNodeThatIsCutOnlyFromTheLeadsSiteAndItsOwnIsSpared` failed without the fix. `TestAnyMemberThatReachesEitherPortSpeaksForANode` covers each port alone, and `plan/fencing/testdata/spared.txt` the rule.

**Cost.** One connection from the lead to each member for each round that leads to a command, and one or two probes from each member for each node, of which there are at most 64. It was not run on 800 nodes.
The command starts one handshake later, or up to 2 s later if a member is slow. The witnesses' protocol has a new kind of URL, for a peer port. An older witness calls that unanswered, and in the node's own site still tries the gateway.

**Limit.** A member that the lead cannot dial is not heard. That is part of [J7](bug-j7-a-node-that-only-buyers-reach.md).

**Second reading.** A tester found two ways for a dead node to stay unfenced on real nodes. Both are fixed, each with a test that failed first.
A machine with the same private gateway address in another site answered for it, so other sites now try only its peer port (`TestMachineWithItsAddressInAnotherSiteSparesNoDeadNode`).
And the rights of suspects that were spared seemed to explain all that was missing, so nobody else was probed (`TestSuspectThatOthersReachHidesNoDeadNode`). While such a cut lasts, the lead now probes every holder each 2 s.
Both shapes of the cut, a frozen lead, mixed versions and killed commands held.
Run again after the two fixes, the dead node was powered off in both cases.
