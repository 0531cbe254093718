# J946: an old node that came back became lead, and planned nothing for a function

**How it showed.** A node was fenced during an upgrade, a server was deployed, and the node came back with its old version. `scale` then failed, `min` was not made up, and upgraded gateways refused buyers. Found by a tester.

**Cause.** It could not read the function's record, and the order of succession ignored that.

**Fix.** A member whose format is below what some function's record needs comes last as planner and as lead, like one that drains. Until there is such a record all versions rank alike. The old node may still plan for itself, so of two planners with as many nodes the lead now takes the one that ranks first.

**Limit.** If most of a site's nodes are old, one of them can still speak for that site, which then gets no instances of the function ([J975](bug-j975-site-of-mostly-old-nodes.md)).

**Test.** `TestMemberThatCannotReadAFunctionIsLastToPlan`, which fails without the rule. The tester's case was run again by hand with the old binaries.

**Second reading.** A tester found that the fix causes [J977](bug-j977-old-node-leads-itself.md).

**Since then.** Nodes that are too old [are kept out](../decisions/versions.md).
