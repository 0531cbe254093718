# U9: one stray voter ended every running node

**Found by** a model testing the operator's tools from outside.

**How it showed.** A voter came back empty and alone at its old address. Each node that tried it exited.

**Cause.** A node took the word of any one server for a loss.

**Fix.** A node exits only if most servers show the loss. It also asks each server how many voters it has, and passes over a lone one where it expects three, as a new node could not tell otherwise.

**Test.** `TestRunningNodePassesOverAVoterThatCameBackAlone`.

**Cost and limits.** One more round trip for each connection to a voter.
