# N16: a hold that named a dead node left buyers with no instance

**Found by** a model testing the planners from outside.

**How it showed.** Buyers at a site without the image got 429 for as long as the hold lasted.

**Cause.** Under a hold that names nodes, the lead never asked whether an instance must run for such a site.

**Fix.** That instance counts as a minimum of one there too.

**Tests.** `TestBuyersGetAnInstanceWhileAHoldNamesADeadNode`.
