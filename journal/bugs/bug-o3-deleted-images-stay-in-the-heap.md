# O3: a node kept the chunk tables of every deleted function

**Found by** a model testing the fork's memory from outside, under stress.

**How it showed.** Sixteen functions of 200 MB were deployed and deleted, each under a new name. The node's live heap grew by 1.8 MB
for each.

**Cause.** A name keeps its pool through a delete, so that a successor counts against the same rights. Two things there led to the last
image. The pool's meter of processor time had its instances as keys, and is no longer run once the pool is empty. And
`function.readied` pointed to the image.

**Fix.** The meter goes by ids, and `readied` is a weak pointer.

**Test.** `TestNodeKeepsNothingOfADeletedFunctionsImage`, which fails without the fix.

**Cost, and what failed.** The weak pointer alone, which reading had suggested, changed nothing; a walk of the node's heap by
reflection found the meter. The same run now grows by 23 KB for each name. That includes the name's empty pool and counters, which stay
until a restart.
