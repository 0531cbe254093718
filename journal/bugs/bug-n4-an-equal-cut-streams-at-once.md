# N4: an equal's claim cut streams at once

**Found by** a model testing the planners from outside.

**How it showed.** `scale shop 5` cut four streams of a function of the same priority within 0.5 s.

**Cause.** Any instance that ended for an allotment got no grace, since the allotment did not say who took the room.

**Fix.** Only a higher priority takes the grace away.

**Tests.** `TestStreamsLoseTheirGraceOnlyIfAHigherPriorityTakesTheirRoom`. `TestStreamsDoNotKeepRoomThatIsNeeded` had asked for the
cut whoever took the room, and now asks for it of a higher priority.

**Cost.** An equal waits for `stream_grace` before it gets such room, so its scale request may fail first.
