# J975: a site of mostly old nodes runs no function that they cannot read (open)

**How it showed.** It is what the fix of [J946](bug-j946-old-node-became-lead.md) leaves. Nodes of 0.1 join after a function with a newer setting has been deployed, and outnumber their site's upgraded nodes. Those are then given no rights for that function, so a `scale` or a minimum goes to other sites. The author of that work found it.

**Cause.** Old nodes rank all members alike, and may follow an old planner while the upgraded ones follow their own. The lead counts the planner that more nodes follow, whose reports lack the function.

**Why it stays.** If the upgraded planner spoke for the site instead, the functions that both kinds can run would lose the larger part. A choice for each function was not built. Upgrading the old nodes ends it.

**Test.** `TestUpgradedNodeAmongOldOnesRunsAFunctionThatTheyCannotRead`, an expected failure.
