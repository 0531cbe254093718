# J954: behind a pooler, a frozen node's transaction keeps its locks (open)

**How it shows.** The server has no limit for a Go function's idle transaction there, so only the node can end it. In transaction mode a tester found most to have none. In session mode it comes from [J934](bug-j934-limit-left-on-a-poolers-session.md)'s fix,
since a client cannot tell the two modes apart. That fix stays: it ended other services' transactions with no fault at all.

**Why it is open.** The node would have to add `SET LOCAL` to each transaction, in a stream that it only relays. That was not built.

**Test.** `TestFrozenNodeHoldsNoLocksBehindAPooler`, an expected failure. It looks at the server's setting, and freezes nothing.
