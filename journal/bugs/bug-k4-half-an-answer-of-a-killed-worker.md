# K4: half an answer of a killed worker passed as whole

**Found.** The manual admitted it, and a model reproduced it.

**How it showed.** Python's `http.server` in three workers states no length. One was killed after 50 of 100 rows, and the client got
a clean 200.

**Cause.** Such an answer counted as whole if `ready` answered afterwards, which another worker did.

**Fix.** For a server that gives such answers, the node follows the process that accepted the request, and the one that has its
connection at the answer's head. The answer fails if a signal kills either, or the first exits with an error. To follow all that hold
the port was [wrong](bug-j1520-a-helper-counts-as-a-killed-worker.md).

**Tests.** `TestHalfAnAnswerOfAKilledWorkerIsNotPassedOn`, `TestOnlyItsOwnWorkersDeathFailsAnAnswerWithNoLength`.

**Cost.** Each such request reads the workers' entries in `/proc`.

**A handler that gives up halfway** sends the same bytes and ends in the same way as after a whole answer. Under `strace`, Python's server
made the same calls on the socket for a handler that raised and for one that had finished. So nothing outside can tell, and to fail the
first is to fail every answer with no length. Inside it is plain. An agent now has `socketserver` and `wsgiref` reset the connection
of a handler that raises, once what it wrote has been sent. An answer with a length is whole all the same, and one with none fails.
`TestHalfAnAnswerOfAHandlerThatGivesUpIsNotPassedOn` has both, in clones and replicas.

Open for other servers, such as `php -S`, for a replica whose Python a script starts or that ignores `PYTHONPATH`, and for a worker that
exits with status 0 in mid-answer. `TestHalfAnAnswerOfAServerWithNoAgentIsNotPassedOn` is an expected failure.

A process forked for one request is missed if it exits as after a whole answer. It can also be missed if it is the
first, if it is forked only once the request has been read, or if its server has twice in a row been too slow to fork. Before Linux 6.15, so is a worker that its
parent has collected already.
