# K19: on busy cores, `node_lost` comes after its bound

Open. Found by a model's check of the promises: lately one request in 913,398, by 0.04 s.

**Cause.** The entry node gives a call up 0.25 s before the bound, and must get a processor within that time to write the error.

**No fix is possible.** No process can bound its own wait for a processor. The other 0.75 s cannot be given up: the serving node needs up
to 0.7 s after `timeout` to judge an answer, and its right answer or exact error would become `node_lost`.

**Test.** `TestNodeLostComesInTimeOnAStarvedEntryNode`, an expected failure, on two real nodes. The serving one freezes. The entry
node is kept off the processor, by SIGSTOP, from 0.5 s before the bound until it has passed. Before that a right answer may still come,
and after it any error is late, whatever the node's code. Busy cores cause such a gap too seldom for a test.
