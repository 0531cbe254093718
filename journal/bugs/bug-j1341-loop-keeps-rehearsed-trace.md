# J1341: a loop that a rehearsed request began marked real orders

**Found by.** A model trying to break the fixes.

**How it showed.** The first order started a settling loop, which inherited its trace. That order was rehearsed, so every later real charge
came with `Forktree-Rehearsal: 1`.

**Cause.** The fix of V1 took a signed trace or context as proof for ever. But these pass to whatever a request starts, without the
program's choosing.

**Fix.** After the answer they give the mark only in an instance with no real buyers, and until a minute after the rehearsal. Otherwise they
give `Forktree-Maybe-Rehearsal`.

**Test.** `TestALoopThatARehearsedRequestBeganMarksNoRealOrder`.

**Cost.** It reopens part of V1, as [J1120](bug-j1120-trace-after-answer.md). Such a loop in an instance with no buyers can still mark real
orders that it takes from a shared queue during a rehearsal.
