# K58: a worker with no core for half a second could not say what was cut off

**Found by** a model that read the tests which had been eased after failures.

**How it showed.** The node logged that an instance "did not answer when asked to finish", and not which work it had lost. dcae13d3
had the tests wait 10 s for the report, and left the product at 0.5 s.

**Cause.** The half second after the grace is there to end a guest that computes on. It ran by the clock, so it also ended one that
had not run at all. [J1572](bug-j1572-half-a-second-to-finish.md) was the same mistake before the grace.

**Fix.** For a worker that has begun to finish, it is counted in the worker's own processor time, and for 5.5 s at most. The tests'
longer wait is gone, with the field that it set.

**Test.** `TestCutOffWorkIsNamedThoughItsWorkerGetsNoCoreAsTheGraceEnds` failed before.

**Cost.** A worker that freezes or blocks after it has begun to finish keeps its right for 5 s more.

**Not put back.** That commit also scaled up `timeout` and `grace` in some tests, with the work that must outlast them. The order of
events and the assertions are the same. The first values asked that an ordinary request never take a second, which is not promised:
the runtime is right to time it out.
