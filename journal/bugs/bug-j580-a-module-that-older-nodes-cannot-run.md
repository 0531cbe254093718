# J580: a deploy succeeded though older nodes could not run its module

**How it showed.** In a fleet of four with two nodes at 6c59824, the checkout example was deployed through a new node, and the deploy succeeded. A request for instances on an old node failed after 25 s with "unknown import: `forktree::may_repeat`".

**Cause.** The SDK gained that import for [J62](bug-j62-daily-job-on-a-ticker.md), and the number that says what a node can take stayed at 1.

**Fix.** It is 2, so deploys and refreshes are refused until all members are upgraded, as they are beside older versions. Records need no more than format 1, so going back still reads them.

**Cost.** No deploy or refresh during this upgrade either, even of a module without that import. A node that goes back to 6c59824 cannot run a module that has it.

**Test.** `TestPublishIsRefusedWhileAMemberCannotRunTheSDKsModules` failed before.

**Second reading.** A tester ran three nodes, one at 6c59824. A deploy was refused while that one ran, while it was dead, and after it had gone back to the old version, as a refresh then was too. It passed once the node was upgraded. Nothing was found.
