# N7: `scale --nodes` succeeded on other nodes' instances

**Found by** a model testing the planners from outside.

**How it showed.** A request for a dead node said "1 of 1 instance ready" once a later request had replaced it.

**Cause.** It took the lead's count, which was made for the later request's nodes.

**Fix.** The count says which nodes and total it was made for, and a request that names nodes takes only its own.

**Tests.** `TestRequestThatNamesNodesIsNotMetByALaterRequestsCount`.
