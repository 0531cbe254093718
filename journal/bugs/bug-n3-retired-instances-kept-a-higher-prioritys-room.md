# N3: retired instances kept a higher priority's room

**Found by** a model testing the planners from outside.

**How it showed.** Nine retired instances waited ten minutes for their streams, while a higher priority had 2 of its `min` of 6.

**Cause.** The streams' time was fixed once, from the reason for the retirement.

**Fix.** An allotment says whether a higher priority needs the room. Each time that the pool is sized, it cuts the streams of as
many retired instances as lie beyond such an allotment.

**Tests.** `TestStreamsLoseTheirGraceOnlyIfAHigherPriorityTakesTheirRoom`.
