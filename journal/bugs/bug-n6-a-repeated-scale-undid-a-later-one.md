# N6: a repeated `scale --id` undid a later one

**Found by** a model testing the planners from outside.

**How it showed.** With etcd down, asking again under an earlier id replaced a confirmed hold of 8 with one of 2.

**Cause.** An id was known only from etcd, or while its request was open.

**Fix.** A node remembers the last 1,024 requests that ended on it, and the last 256 that it heard of without etcd. While etcd is away,
and for 30 s after, it also asks the members for the id, since up to four have each request on disk. A repeat keeps the first order,
and another request under that id is refused.

**Tests.** `TestRepeatedScaleRequestUndoesNoLaterOneWhileEtcdIsDown` and `TestRepeatedScaleRequestIsKnownToANodeThatRestartedWhileEtcdIsDown`.

**Cost and limits.** In those 30 s a silent member delays a `scale --id` by a second. The disks keep 64 requests for each function, as many as
etcd keeps in all. A node that reaches none which knows the id cannot tell a repeat from a new request.
