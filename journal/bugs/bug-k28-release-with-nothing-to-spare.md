# K28: a release refuses requests where quota, room or memory is full

Open where the load needs every instance that there is a place for.

**Found by.** The project had admitted it.

**Seen.** With no right or room for a successor, each node ended a clone at once, and buyers were refused until the new ones were ready.

**Fix.** [Clones take turns](bug-k18-rollback-stops-all-clones-at-once.md), so half of the instances keep serving. Nodes with memory for
one image already did: in the simulator, fleets of 2, 3, 4 and 8 such nodes lost no buyer at a third of their capacity.

**What is left.** A successor needs a right and a place while it starts, and cannot serve until it has. So at a quota of 1 nothing
serves for one start, and at a larger one capacity falls by an instance or more. Requests that cannot wait so long are refused.
Only exceeding the quota, the room or the deadline could avoid that.

**Test.** `TestReleaseAtAQuotaOfOneKeepsAnInstanceReady` is an expected failure.
