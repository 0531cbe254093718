# J1548: during the upgrade from 0.3, `scale --nodes` through a new node reports that no instance is ready

Found at 675cce2a by a model testing the operator's tools from outside.

**How it showed.** Start four nodes of a219218a, deploy a server, and upgrade one that is not the lead. Run `scale shop 2 --nodes
n1,n2` through it. The command fails after 25 s with "0 of 2 instances ready", though `tree` shows both. Through an old node it
succeeds within a second. In two sites it failed in five of six mixed clusters, two of them with a new lead. It works once all nodes
are new.

**Promise.** A scale-out's report says how many instances are ready, and commands work during a rolling upgrade.

**Cause.** The fix of N7, in `internal/plan/watch.go`, counts instances only if `Outlook.Placement` matches the hold's. A lead of
0.3 never sets that field, and by reading a site's planner of 0.3 drops it.

**Fix.** Every hold that asks for instances now has a placement. Counts that come with none are taken if they are under the request's
own order, which keeps the fix of N7.

**Test.** `TestRequestThatNamesNodesIsMetUnderItsOrderUnlessARivalWasCounted`.
