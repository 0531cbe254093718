# J2322: `status` names no claim that is met now and then

Open. Found by a model adding tight quotas to the seeded test of the planners. It has been seen only in the simulator.

**How it shows.** In seed 324 the room is full, and a low priority's only instance keeps making way. 12% of its buyers are lost. In
seed 377 a lost site leaves the checkout 6 rights for 5.3 busy instances, and 9% are lost in a burst. Neither is named.
`TestTightMarketsThatHaveShownBugs` has both as expected failures.

**Cause.** A claim is named after 25 s of shortage without a break. Nothing is named beyond the quota either, and the lead does not
know how many buyers are refused.

**What was tried.** The backlog and the margin of [J2320](bug-j2320-status-misses-an-overload-with-stranded-rights.md) name a steady
shortage, and not these. A wider margin would fail `status` at the quota that the manual advises.

**Not tried.** Nodes could report their refusals, and `status` could go by those.

**Second reading.** Another model found the test's condition for this bug too wide, so it now excuses no loss of 15% or more. It also noted that any
name in a chain excuses any loss when the means are lacking, and that no seed has a slow node.
