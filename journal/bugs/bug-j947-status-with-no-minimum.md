# J947: `status` succeeded though a function with no `min` could not start

**How it showed.** A server's hook failed on every node, and every buyer got 429, but `status` exited 0. Found by a tester.

**Cause.** A failure to start was named only beside a `min` or a window that was not met.

**Fix.** It is named too while a scale request holds more than are ready, or requests wait and none is ready. Otherwise it may be long over, and is not.

**Test.** `TestStatusNamesAFunctionWithNoMinimumThatIsAwaitedAndCannotStart`, which failed before.

**Second reading.** With a hold above the quota, a tester saw `status` blame a failure that was long over. A hold now counts only as far as the function can have instances (a further case of that test).
