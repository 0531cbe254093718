# J2324: a minimum that needs every right stays one short in a full fleet

Open. Found by a model adding tight quotas to the seeded test of the planners. It has been seen only in the simulator.

**How it shows.** In seed 126 a window asks for all 5 of a function's rights, other functions fill the room, and a node is drained.
The function stays at 4, though a minimum may take the room of any demand. `status` names it.
`TestTightMarketsThatHaveShownBugs` has it as an expected failure.

**Cause.** The lead gives one site 3 of the minimum, and that site has 2 rights. The fifth lies unused on a full node of another
site, whose part is 1, so it clears no room there. The right does not move. Probably that is because `census.account` ranks one
site's demand with another's part of a minimum.

**What was tried.** No fix. Ranking the floor first would change how rights move for every hold and minimum.
