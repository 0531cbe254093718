# N8: a named node was not cleared of a lower priority

**Found by** a model testing the planners from outside.

**How it showed.** `scale checkout 1 --nodes n0` failed while a lower priority's hold filled n0 and other nodes were empty.

**Cause.** With no room on n0 the function got no floor, and with no floor it took no part in the division that would have made
room.

**Fix.** A function whose hold names nodes of a site always has a claim there.

**Tests.** `TestNamedNodeIsClearedOfALowerPriorityThoughOthersHaveRoom`.
