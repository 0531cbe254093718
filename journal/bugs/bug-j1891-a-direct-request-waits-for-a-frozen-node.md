# J1891: a direct request waited minutes for a frozen node

**Found.** By a model that took the conformance test to every way in.

**How it showed.** The serving node froze. Forwarded requests and calls ended in seconds, but direct ones were still open after two
minutes, each in one of their node's 16 places.

**Cause.** They do not go by the mesh, which watches its peers. Their only limit leaves time to copy an image and start an instance.

**Fix.** While it waits, the entry node asks the other for its status each second, and gives up if that goes unanswered for 8 s, or a
new connection for 5 s. The client gets 502, and is told that the request may have run.

**Test.** `TestRequestRunsAtMostOnceAndEndsWholeOrInAnErrorOnEveryWay`, at the freeze of the serving node.

**Cost.** One status call a second for each direct request that lasts so long.
