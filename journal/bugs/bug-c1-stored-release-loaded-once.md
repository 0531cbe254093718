# C1: a node that stored a snapshot could serve the replaced revision for good

**How it showed.** The node was short of memory at the moment of a deploy, and had plenty a few seconds later. It stayed on the old revision.

**Cause.** It tried once to load its stored copy. Planners order no image to a node that stores it, and a pool that runs an older snapshot never asks.

**Fix.** At every turn the node compares what its pool serves with the main revision. While they differ and the image is not in memory or on its
way, it loads the stored copy as demand would, once a second (`loadSuccessor`). That covers an eviction and a small standby limit too.
Each failure is a `refused` event.

**Cost.** That load may overwrite another function's idle image, as a release does on any other node.

**Test.** `TestStoredReleaseIsLoadedOnceMemoryIsFree` fails without the fix. Both cases that first showed the bug were rerun, and pass.

**Second reading.** The code was only read, and nothing was found. Its test was run twice on a crowded machine, and the case that first showed the bug once.
