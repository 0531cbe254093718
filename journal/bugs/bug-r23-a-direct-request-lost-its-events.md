# R23: a direct request got an event stream without its events

**Found.** By a model testing a request's way from outside.

**How it showed.** `invoke --revision` printed nothing, and exited 0.

**Cause.** It took the shortcut for samples, which keeps only the head.

**Fix.** Only the node's own requests take it, in both runtimes.

**Test.** `TestDirectRequestGetsAllOfItsAnswerOrAnError`, `TestDirectRequestGetsAllOfAnEventStream`.

**Cost.** A direct request for an endless stream now runs into `timeout`.
