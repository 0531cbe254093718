# J180: demand kept the rights that a named node needed

**How it showed.** On a crowded machine `TestPromisesHoldWhenClocksJump` failed about one run in eight: a request for 6 instances on one node
ended with 5, at a quota of 12. Clocks and the deploy just before had no part in it.

**Cause.** The lead brings a site as many rights as its floor, here 6. Slow requests raised the site's demand to two instances, and one of those went to the
named node's neighbour. Within a site a right that was in use was never taken for a hold, and the lead saw no lack. So the other site's spare rights stayed there.

Two more cases had the same end. A site with a named node gave up no right in use, even beyond its floor, to a named node in another site.
And no right was recalled for named nodes that were slower than the fleet's mean.

**Fix.** Named instances that can start come first in their site's accounts. Once the site has its floor, what they lack is recalled from instances that
neither the hold nor the minimum counts on (`plan/site/pins.go`). The lead recalls whatever exceeds a site's floor, and for slow named nodes too (`plan/fleet/rights.go`).

**Cost.** An instance that serves demand may be retired for a named one, and its node then forwards. No format has changed.
While part of a `min` runs on unnamed nodes, those still kept up to the floor, until [J209](bug-j209-a-minimum-kept-demands-instances.md). Only real nodes showed that; toy nodes ignore what they are to keep.

**Test.** `TestNamedNodesGetRightsThatDemandUses` runs 90 cases on toy nodes, of which 26 fail without the fix. Some fail without either of the lead's two changes.
A scratch copy of the cluster test, with requests of 50 ms for 20, failed with the same message in its one run before the fix, and passed three of three after it.

**Second reading.** Ran 180 further cases on toy nodes, with a `min` of up to 8 at a quota of 12. The total never fell below the `min` or passed the quota, and every request was met, where 37 were not before the fix.
