# M12: a deploy waited 30 s for a drained node

**Found by.** A model testing releases and renewals from outside.

**Seen.** The deploy said that the node still served the old revision, and `status` failed.

**Cause.** Its old image stood in, though it could start nothing and was sent no new one.

**Fix.** A replaced image may start instances only on a node that has held rights ever since the release, and that can start some. That
is the rule by which commands wait.

**Test.** `TestOldImageStandsInOnlyOnANodeThatCommandsWaitFor`.
