# J2323: a chain with no right to spare loses a few buyers in a burst

Open. Found by a model adding tight quotas to the seeded test of the planners. It has been seen only in the simulator.

**How it shows.** Each function of a chain has at least the load divided by 0.88, one has no more, and the rights lie in three
sites. In seeds 54 and 296, 2 to 3% of the last five seconds' checkouts are lost. `TestTightMarketsThatHaveShownBugs` has the latter
as an expected failure.

**Cause.** Not fully traced. A callee's three or four instances are 80% busy in seed 54, so a burst waits at each call of a
checkout, whose deadline is 1 s. In seed 296 the checkout's rights keep moving between sites, and one of its seven is often unused.

**What was tried.** No fix. One lead is from [J2321](bug-j2321-recalled-rights-wait-for-streams.md): in `census.recall`, a site may
pass on a right that it has only been promised, and retires an instance for it.
