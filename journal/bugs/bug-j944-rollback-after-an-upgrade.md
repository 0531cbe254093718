# J944: after an upgrade from 0.1, `rollback` kept the bad code

**How it showed.** Under 0.1 good code was deployed, then bad code, and that was refreshed. After the upgrade `rollback` exited 0, and the bad code went on selling, with older prices. Found by a tester.

**Cause.** 0.1 did not record whose code a revision has, so each of its refreshes passed for a deploy.

**Fix.** In 0.1 only a refresh had a patch, so the patches' bases tell. If the code before is no longer kept, `rollback` fails and asks for a revision's number.

**Test.** `TestRollbackOfARecordFromTheFirstVersionReturnsToTheCodeBefore`, which failed before.

**Cost.** A function that 0.1 refreshed over 16 times also needs a number. A record of 0.1's that a build between the two releases has rewritten is not mended.

Another tester ran the fix on real nodes, and did not break it.
