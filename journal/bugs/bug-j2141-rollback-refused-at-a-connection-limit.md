# J2141: at a full connection limit, a rollback's trial clone is refused, and so is the rollback

Found by a model testing the fixes from outside. It was a regression of the fix of
[J2040](bug-j2040-rollback-of-clones-with-a-changed-secret-file.md).

**How it showed.** Six clones each open one connection in their hook, under a limit of six. After `secret set`, `rollback` changed
nothing and blamed the secret. Before that fix it worked, and lost no request.

**Cause.** The trial clone runs beside the instances that it would replace, so its hook got no permit, and failed.

**Fix.** A clone's error says if one of its connections had no permit. Such a trial shows nothing about the secret, so the command
goes ahead untried. By reading, a trial replica is still refused in that case, as a deploy's is.

**Test.** `TestTrialCloneThatGetsNoPermitHoldsUpNoRollback`.
