# K34: in a full cluster, a higher priority kept over half of the room for a load that needs a quarter

**Found by** a model checking the promises, in 5 of the simulator's 30 crowded fleets. The test had been eased to a third (K54).

**How it showed.** A load that kept 4 instances busy had 9 or 10 of 16 places, while two other functions were refused.

**Cause.** Margins were piled on each other, and a count rises at once but falls slowly.

- A claim followed the rate up to one standard deviation above its mean, though the staffing rule allows for chance already.
- For slow starts, that rule's margin came on top of planning them to be 70% busy, and of the noise that the claim had left out.
- What a chance peak had started beyond the claim, no lower priority could take back.

**Fix.** A claim goes by the mean until a rise is too steep for chance. Slow starts get the larger of the two margins. A lower
priority's demand takes what is beyond a higher one's headroom, but not its last instance in a site.

| Tried | Of the six seeds that failed, so many still did |
|---|---|
| Taking the noise out for slow starts | 6 |
| And half a deviation, or none | 3, or 2 |
| Taking back, with one deviation, half or none | 5, 3 or 1 |
| And the larger margin only | 0 |

**Test.** `TestCrowdedFleetsComeToAFairRest` asks for half of the room again, and still bounds what the higher priority loses.

**Cost.** In a full site, a higher priority has fewer idle instances for a sudden rise.

At first the fix let a lower priority keep a node that a higher one's `scale --nodes` had named. `TestLastCallFindsRoomBesideAHoldOnAllTheRest`
failed for that, and named places are now kept too.
