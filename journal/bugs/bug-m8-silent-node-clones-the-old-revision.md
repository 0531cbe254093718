# M8: a node that had been silent cloned the old revision after a full takeover

**Found by.** A model testing releases and renewals from outside.

**Seen.** A paused node with no rights woke, was given some, and sold at the old price in 714 of 1,520 answers.

**Cause.** Commands take a silent node with no rights as unable to serve. The node let its old image stand in whenever it heard of a
release.

**Fix.** A replaced image may start instances only on a node that has held rights ever since the release, and that can start some. That
is the rule by which commands wait.

**Test.** `TestOldImageStandsInOnlyOnANodeThatCommandsWaitFor`.

**Cost, and what is left.** A standby node with no rights waits for the new image.
