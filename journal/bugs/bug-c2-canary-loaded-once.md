# C2: after a pause, a split's smaller side got no traffic on the nodes that store it

**How it showed.** With standby memory for one image, the idle function's second image was evicted. Its revision had 40% of the traffic, and never answered again.

**Cause.** The node loaded its stored copy once, and planners order no image to a node that stores it.

**Fix.** The node loads it whenever the canary is wanted and is not in memory, at most once a second (`loadCanary`). It does not if that would
evict the main revision's idle image, or the two would take turns for ever.

**Test.** `TestSmallerSideOfASplitIsLoadedAgainAfterEachPause` fails without the fix. The original case was rerun, and passes.

**Second reading.** The code was only read, and nothing was found. Its test was run twice on a crowded machine, and the case that first showed the bug once.
