# J975: a site of mostly old nodes runs no function that they cannot read

**How it showed.** It is what the fix of [J946](bug-j946-old-node-became-lead.md) leaves. Nodes of 0.1 join after a function with a newer setting has been deployed, and outnumber their site's upgraded nodes. Those are then given no rights for that function, so a `scale` or a minimum goes to other sites. The author of that work found it.

**Cause.** Old nodes rank all members alike, and may follow an old planner while the upgraded ones follow their own. The lead counts the planner that more nodes follow, whose reports lack the function.

**Not built.** If the upgraded planner spoke for the site instead, the functions that both kinds can run would lose the larger part. That would need a choice for each function.

**Closed by a refusal.** A node that cannot read every function [is kept out](../decisions/versions.md), so all that run rank each other alike.

**Tests.** `TestNodeThatCannotReadAFunctionIsKeptOutAndHoldsNoDeployUp` and `TestNodeFromBeforeFormat2IsKeptOutAtEachStart`. The expected failure gave planners unlike rankings by hand, which no node now does, and is gone.
