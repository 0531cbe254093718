# J786: a gateway knows only the three nearest sites that serve (open)

**How it showed.** Six sites had one instance each. A gateway of a seventh, whose neighbour had all its links, was cut from five of them. In three cuts of six it refused every buyer, though it reached the sixth.
Found by a tester of [J781](bug-j781-only-two-entrances.md)'s fix. The code before that had it too.

**Cause.** The lead lists three sites for each, by distances that count a cut only if the site's planner has it too.

**Why it is open.** No fix was written. To list every site would make each node's table, which is sent up to 40 times a second, grow with the fleet. A node would have to ask for more, which is a change of protocol.
The refusals are explicit, and the node fails `/readyz`.

**Test.** `TestGatewaySellsThroughAnySiteThatItAloneReaches`, an expected failure. It showed in two runs of four, since distances on one machine change by chance.
