# J1573: a stopping instance's call fails if its callee has no instance, and holds or minimums have all other room

Open. Found by a model fixing [J1502](bug-j1502-priority-ends-a-callee-first.md).

**How it shows.** Two nodes have room for one instance each. A hold has one, and a caller the other. The caller is told to end, and its call waits until its grace is over.

**Why no fix is possible then.** The caller's own room is free only once it has ended. Any other place would exceed `--room`, or end an instance that a hold or a minimum was promised.
J1502's fix keeps the room wherever the caller's end can be foreseen. To keep it for as long as a caller runs would withhold it from higher priorities for good, which a `min` on the callee does on request.

**Test.** `TestLastCallFindsRoomBesideAHoldOnAllTheRest`, an expected failure.
