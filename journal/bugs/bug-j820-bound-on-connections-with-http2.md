# J820: MaxConnsPerHost does not hold where the host may choose HTTP/2

**How it showed.** Left by the second reading of [J750](bug-j750-settings-for-connections-dropped.md), in which a tester found that two transports shared one bound. A transport that offers HTTP/2 can have more connections to an `https` host than it allows, up to the node's 64, as in every earlier release.

**Cause.** The SDK bounds calls, which is the same as bounding connections only under HTTP/1. It did not hear which protocol the host chose.

**What failed.** The bound was first given to the node's transport, which serves all transports with equal settings in all instances, so calls timed out that had succeeded. That was undone. Bounding calls under HTTP/2 too would make them wait where net/http sends them at once.

**Fix.** The SDK now keeps the bound for every host. The first call that has to wait asks the node which protocol the open calls got. The node answers as soon as one of them has its connection, and
if that is HTTP/2 all go on at once. A call that need not wait asks nothing.

**Options.**
- The protocol in a header of the answer: the second call would wait for the first one's answer, where net/http waits only for its handshake. A long poll would hold up all others.
- A gate on the node for each instance's transport: time in that queue would count against `ResponseHeaderTimeout`, and calls that were never sent would be reported as cut off.

**What is left.** Revisions built with an earlier SDK behave as they did. A host that changes from HTTP/2 to HTTP/1 is bounded again only once the transport has no call open to it.

**Tests.** `TestBoundOnConnectionsHoldsWhereHTTP2IsOffered`, and `TestBoundOnConnectionsFollowsTheProtocolThatTheHostChose`, whose HTTP/2 host answers none of five calls until it has all.
