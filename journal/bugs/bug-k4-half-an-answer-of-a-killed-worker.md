# K4: half an answer of a killed worker passed as whole

**Found.** The manual admitted it, and a model reproduced it.

**How it showed.** Python's `http.server` in three workers states no length. One was killed after 50 of 100 rows, and the client got
a clean 200.

**Cause.** Such an answer counted as whole if `ready` answered afterwards, which another worker did.

**Fix.** For a server that gives such answers, the node follows the processes that hold its port. If a signal kills one during a
request, that request's answer fails. A worker that exits by itself does not count, since some servers replace theirs so. Looking up
the connection's own process would come too late: it may be gone before the head is read.

**Test.** `TestHalfAnAnswerOfAKilledWorkerIsNotPassedOn`.

**Cost.** Each such request reads the workers' entries in `/proc` twice. Other workers' answers without a length fail too, if they
are open at the kill.

**Left.** A handler that gives up halfway, a worker that exits by itself in mid-answer, and a process that was forked for the one
request, are not noticed. Before Linux 6.15, neither is a killed worker that its parent has collected already.
