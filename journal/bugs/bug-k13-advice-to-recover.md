# K13: a node advised a forced recovery on the way to three voters

**Found by** a model checking the fixes of 0.3.

**How it showed.** A node that had not been restarted lost etcd, and advised `--recover-catalog`.

**Cause.** It still knew of one voter, and so waited for half of the members to vouch for each new term. Those that knew of three never did.

**Fix.** The server says whether it is a lone voter. A voter whose peer merely has other `--voter` flags no longer advises the flag either.

**Test.** `TestNodeThatKnowsOnlyTheFirstVoterGoesOnWhenThereAreThree`.
