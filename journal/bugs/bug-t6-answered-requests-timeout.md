# T6: an answered request's timeout refused its callee's calls

**Found by.** A model testing Go functions and their calls from outside.

**How it showed.** A shop answered and left a call to finish. The callee's own call, made after the shop's `timeout`, got 504, and 5 of 5
orders were not stored.

**Cause.** Inherited time was a limit, although nothing told the callee that the request above had been answered.

**Fix.** It counts only once the caller has hung up too. See [Whose call is it](../decisions/whose-call.md).

**Test.** `TestInheritedTimeCountsOnlyOnceItsCallerHasHungUp`.

**Cost.** A queued call no longer gets an early 429 because its caller has little time. It waits for the callee's `deadline`, or until it is
hung up on.
