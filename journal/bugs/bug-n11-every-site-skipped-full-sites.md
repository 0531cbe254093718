# N11: `every_site` skipped full sites

**Found by** a model testing the planners from outside.

**How it showed.** Where another function's `min` had all the room, two of four sites got no image, and `status` succeeded.

**Cause.** Only a node with room for an instance could be given an image.

**Fix.** Such a site gives it to one fit node in service. `status` names a function whose sites have long lacked it.

**Tests.** `TestFullSitesGetTheImageThatEverySiteAsksFor`.
