# DB2: the page of a dead node looked live

**Found by** a model that killed the node behind its dashboard. The last figures stayed, with charts that ended at "now". The one red line
scrolled away, and with a paused node it came only after 10 s.

**Cause.** A failed request changed only the header, and a request that hung changed nothing.

**Fix.** After an error, or 3 s without an answer, the page turns grey and the charts end at a time of day. A warning that stays in view
dates the figures, and says how to get another link. The request keeps its 10 s, so a slow node can still be watched.

**Test.** The silent node in `TestDashboardSaysOnlyWhatItWasTold`.
