# J1601: a repeated scale undid a later one, if etcd had stopped just after giving its order

**Found by.** A chance failure of `TestRepeatedScaleRequestUndoesNoLaterOneWhileEtcdIsDown` on a crowded machine: 4 were held, and not 8.

**Cause.** By the run's times and the code, etcd gave the first request its order and stopped before recording it. Other nodes remembered
only the ids of requests that etcd had not ordered, so the repeat passed for a new request.

**Fix.** They remember the id of every request that they hear of while it is open.

**Test.** `TestReplacedRequestIsKnownByItsIDThoughEtcdGaveItsOrder`.

**Cost.** The 256 ids that a node remembers now include those.
