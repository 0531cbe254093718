# DB3: the dashboard counted a split as one revision

**Found by** a model that used the dashboard in Chromium. After `deploy --traffic 50` it showed revision 2 with 16 instances, where each revision had 8.

**Cause.** Nodes counted instances by mode alone, and the page named only the main revision.

**Fix.** Nodes also say how many are of each other revision. The header gives every revision's share and instances. The tree names its
revision, and counts only that one's instances. The figure beside the quota is still the total. The other revision has no tree of its own.

**Test.** `TestDashboardCountsThroughASplitADeleteAndARestart`, on real nodes.
