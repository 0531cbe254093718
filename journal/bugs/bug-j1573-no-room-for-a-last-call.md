# J1573: a stopping instance's call fails if its callee has no instance, and holds or minimums have all other room

Open. Found by a model fixing [J1502](bug-j1502-priority-ends-a-callee-first.md).

**How it shows.** Two nodes have room for one instance each. A hold has one, and a caller the other. The caller is told to end, and its call waits until its grace is over.

**Fix, where some instance is idle.** Once a retired caller has lasted 0.5 s, a callee that has calls waiting, runs nowhere and has no other way to a place
borrows one that no requests need, even from a hold or a minimum, but for the last of a higher priority's minimum. The lender takes it back when
the caller has ended, or [when its own requests need it](bug-j1923-last-call-stops-a-higher-prioritys-min.md).
`TestLastCallFindsRoomBesideAHoldOnAllTheRest` and `TestStrandedCalleeBorrowsFromAStrangersMinimumOnlyForLastCalls` show it.

**Cost.** In a full fleet, a hold or a minimum can dip by one for each callee, for the caller's grace and then the callee's.

**What remains, and why.** Every other instance may be busy, be a caller's too, or be the last of a higher priority's minimum. The caller's own room is free only once it has ended, and another
caller's may wait for the same callee. Any other place would exceed `--room`, or be taken from requests that were promised it.
A `min` on the callee keeps its place for good. `TestLastCallFindsRoomBesideBusyInstancesOnAllTheRest` is the expected failure.
