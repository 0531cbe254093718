# J800: a gateway sold nothing if its one link led to a member that was cut from the lead

**How it showed.** Of seven nodes, one was cut from all but the node that had the instances, and that one from the lead. The first answered 0 of 10 for 20 s. Found by a tester of the core.

**Cause.** A relay passed a message on directly, or along its own uplink, and a mere member has none to the lead. The gateway took the relay for a second lead, which knew of no other site.

**Fix** (`plan/agent/uplink.go`). A member that is asked to pass on a probe for the lead also sends it by way of its planner. The answer comes back that way, and the reports then take it.

**Test.** `TestPlannerFindsTheLeadThroughAMemberThatDoesNotReachIt`. The case that first showed it was run again on real nodes, and passed.

**Cost.** Two more small messages for such a probe, only while a lead is sought. After its first search a planner still tries relays at random, one for each better candidate every half second, so in a large fleet it can take minutes to find its only link.

**Second reading.** A tester read the fix, and ran the first case once more on seven real nodes, where it held. No other cuts were tried. The new test passed 20 times.
