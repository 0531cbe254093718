# U12: a deploy just after a node had joined was told that the cluster has one

**Found by** a model testing the operator's tools from outside.

**How it showed.** On a crowded machine, 1 or 2 of 12 deploys failed so, though both nodes were ready.

**Cause.** A deploy waited until its node's view had every command, but joining is no command.

**Fix.** `Begin` also waits for the newest record of a member.

**Test.** `TestBeginWaitsForANodeThatHasJustJoined`.
