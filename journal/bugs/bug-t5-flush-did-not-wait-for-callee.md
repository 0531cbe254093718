# T5: a flush hook's call did not wait for its callee's start

**Found by.** A model testing Go functions and their calls from outside.

**How it showed.** An idle shop was scaled in while its callee, which starts in 2 s, had no instance. The hook got 429, and 20 of 20 orders
were lost.

**Cause.** Only the calls of a start waited longer than the callee's `deadline`.

**Fix.** Both runtimes tell the caller when its grace begins, and its calls then wait as long as a start's.

**Test.** `TestTheCallsOfAStoppingInstanceWaitForAStart`.

**Cost.** An instance whose callee is overloaded may use all of its grace.
