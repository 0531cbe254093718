# N9: instances that streams filled were never retired

**Found by** a model testing the planners from outside.

**How it showed.** Eleven instances with a stream in their only place gave way neither to a higher priority nor to a lowered quota.

**Cause.** Only instances with a free lane were retired, and a stream need never end.

**Fix.** Beyond what its rights and its allotment allow, a pool also retires instances that streams fill.

**Tests.** `TestStreamsLoseTheirGraceOnlyIfAHigherPriorityTakesTheirRoom`.
