# J820: MaxConnsPerHost does not hold where the host may choose HTTP/2 (open)

**How it showed.** Left by the second reading of [J750](bug-j750-settings-for-connections-dropped.md), in which a tester found that two transports shared one bound. A transport that offers HTTP/2 can have more connections to an `https` host than it allows, up to the node's 64, as in every earlier release.

**Cause.** The SDK bounds calls, which is the same as bounding connections only under HTTP/1. It does not hear which protocol the host chose.

**What failed.** The bound was first given to the node's transport, which serves all transports with equal settings in all instances, so calls timed out that had succeeded. That was undone. Bounding calls under HTTP/2 too would make them wait where net/http sends them at once.

**Test.** `TestBoundOnConnectionsHoldsWhereHTTP2IsOffered`, an expected failure. The bug is open.
