# J840: a node was powered off though other sites still reached it (open)

**How it showed.** Found by the last [run of the promise checker](promise-checks.md), once. A node lost its links to the lead and to the one other node of its site, and was powered off 4.8 s later.
In its last 2 s it had sold 447 times, and had exchanged requests with four other nodes. The quota held, and no answer was wrong.

**Cause,** by reading. `Fencer.choose` hears only the lead's probes, and those of witnesses in the node's own site. Unlike in [J7](bug-j7-a-node-that-only-buyers-reach.md), another node could have told it from a dead one.

**Why it is open.** No fix was tried: there was no time left to check one. The lead should also ask some nodes of other sites, and take any answer to show that the node is alive.

**Test.** `TestNodeThatIsCutOnlyFromTheLeadsSiteAndItsOwnIsSpared`, an expected failure, showed it in three runs of three.
