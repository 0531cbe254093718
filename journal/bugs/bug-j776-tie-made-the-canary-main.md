# J776: `deploy --traffic 50` made the canary the main revision

**How it showed.** A broken canary got 50%, and its fix then 10%. That left the broken one 90% and the stable one none, and `rollback` gave the broken one all. Found by a tester of the operator's tools.

**Cause.** A tie leaves the main revision alone, but a deploy had already made the new one the main one.

**Fix.** At a tie the former is put back first.

**Test.** `TestCanaryWithHalfOfTheTrafficIsNotTheMainRevision`. The case that first showed it was run again on real nodes, and passed.

**Cost.** None.

**Second reading.** A tester ran two canaries at 50% and then one at 10% on real nodes. The stable revision stayed the main one, and two rollbacks went back in order. Nothing was found, and the new test has no timing in it.
