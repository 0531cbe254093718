# J8: a generator seeded with the process id repeated in every life

**How it showed.** With `os.Getpid()` for a seed in `init`, two clones drew the same number. The deploy only warned.

**Cause.** Every cold start had the process id 3, and a small seed was taken for a constant.

**Fix.** Each start draws its own process id and host name, and small seeds are compared like any other. [J112](bug-j112-computed-seeds.md) has the rule and its cost.

**Test.** `TestGeneratorSeededFromTheProcessIDAloneIsRenewed`, which was an expected failure.

**Second reading.** Ran its test, and read the rest. A process id under 65,536, which one start in 64 draws, is kept as small if it follows a call and no second start reaches it; that is within what is left of J112.
