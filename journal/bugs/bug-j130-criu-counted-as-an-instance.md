# J130: CRIU could be counted as a second instance

**Seen.** [An outside check](../measurements/promise-checks.md) (`faults`, seed 4412) counted five Python processes for 0.2 s, against a quota of four. The nodes' events show four.
The fifth appeared 10 ms after a real one on the same node, and ended with that one's restore.

**Cause.** Instances are told from outside by their hold on the snapshot's code, which a warden took before it started CRIU. Between its fork and its exec the child has the warden's
name, descriptors and memory map. An observer that looks just then counts it for as long as CRIU runs. No fifth server ran. `soak` counts in the same way, so it could have failed by chance.
The record does not name the fifth process, so that it was this child is inferred. The child itself was seen in each of three tries, here and at 1cf09d3.

**Fix.** The warden takes the file just after it has started CRIU. Until then it waits in the socket that brought it. That is still long before the server first runs.

**Test.** `TestOnlyOneProcessOfACloneEverShowsItsSnapshot` failed three times of three without the fix.

**Cost, and what is left.** One more message for each clone. An observer that opens the child's memory map before the exec, and reads it only after, still sees the warden's.

**Third reading.** Only read, for a server that runs before the mark is taken and for a descriptor that leaks; nothing was found.
