# N6: a repeated `scale --id` undid a later one

**Found by** a model testing the planners from outside.

**How it showed.** With etcd down, asking again under an earlier id replaced a confirmed hold of 8 with one of 2.

**Cause.** An id was known only from etcd, or while its request was open.

**Fix.** A node remembers the last 1,024 requests that ended on it, and the last 256 that it heard of without etcd. A repeat keeps
the first order, and another request under that id is refused.

**Tests.** `TestRepeatedScaleRequestUndoesNoLaterOneWhileEtcdIsDown`.

**Cost.** A node that never heard of the first request, as after a restart during the outage, still takes the repeat for new.
