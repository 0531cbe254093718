# K35: with over ten runnable threads for each core, a scale-out misses its deadline

Open. Found by a model that ran [the runtimes' tests under stalls](bug-runtime-tests-under-stalls.md).

**Cause.** A start needs a fixed amount of processor time, and gets a tenth of a core or less.

**Why it is not fixed.** For any deadline, some load leaves too little time for the work. A node cannot take cores from other
programs. Waiting longer instead would break the promise that a scale-out is reported by its deadline. It is reported as failed,
with the number that are still starting, and those serve once they are ready.

**Test.** `TestScaleOutMeetsItsDeadlineOnStarvedCores` is the expected failure, on simulated cores.
