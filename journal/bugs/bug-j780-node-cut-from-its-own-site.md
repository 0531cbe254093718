# J780: a node that was cut from its own site was hidden from all others

**How it showed.** The node that had a function's instances lost its links to the two others of its site. Four gateways of other sites reached it, and answered 0 of 10 for 20 s. Found by a tester of the core.

**Cause.** The site then has two planners. The lead plans with the one that more nodes follow, so the other's nodes were in nobody's table.

**Fix.** The lead adds the serving nodes of each further planner to the other sites' tables, unless that planner is late or behind.

**Test.** `TestOtherSitesSellThroughANodeThatIsCutFromItsOwn`, which failed in three runs of four without the fix; why one passed is not known. The case that first showed it was run again on real nodes, and passed.

**Cost.** None while no site is split. By reading, that part's rights still cannot move until the cut heals, like those of a node that is out of reach.

**Second reading.** A tester ran it on real nodes under load: with the lead as the cut node, with all three nodes of the site apart, and with a deploy during the cut. Nothing was found. The cut node took the new revision, and no request failed as a cut healed.
The new test passed four times, and failed when it was run without the fix. `CutApart` cuts what it did before.
