# I13: an automatic scale-out got no outcome if a site's only node crashed

**How it showed.** The node was killed just after `scale-out-began`, and restarted. No node's events or log ever had a result.

**Cause.** An open scale-out lived in its planner, and in the echoes of the site's other nodes. With no other node, nobody knew of it.

**Fix.** In the step that opens one, the planner tells a node of another site: the lead, or for the lead's own site the first that answers. It then repeats
what is open once a second, for 25 s after the last change. The witness reports a failure if it has heard of no end 25 s after the beginning (`plan/agent/witness.go`).

**Cost.** One new message for each automatic scale-out, and one a second for a while; older versions ignore it. A site that is cut off may end a scale-out
by itself while the witness fails it, so there can be two reports. The witness's says that it does not know the result.
Events are in memory, so a report is still lost if the witness dies too, if the one message does not reach it, or if a cluster's only site dies whole.

**Test.** `TestAutomaticScaleOutEndsThoughItsWholeSiteDies` fails without the fix, for the lead's site and for another. The original case was rerun, and passes.

**Second reading.** Run with toy nodes, killing the planner at six moments in several fleets: an end was told only with the next repeat, so a site that died within a second of `scale-out-ready` had the same scale-out reported as failed too. An end is now told at once, for one more message (`TestAutomaticScaleOutHasOneResultThoughItsPlannerDies`). The report that is lost when the witness dies too is known issue J160.

**Third reading.** Only read the change; nothing was found.
