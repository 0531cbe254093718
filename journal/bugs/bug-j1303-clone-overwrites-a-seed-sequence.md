# J1303: a clone overwrites the program's own NumPy `SeedSequence`


Found by a model trying to break the fixes.

**How it showed.** A cloned Python server starts with `SEED = np.random.SeedSequence(2027)` and `jitter = np.random.default_rng(SEED)`. Its handler draws from `jitter`,
and answers with `SEED.entropy` and `np.random.default_rng(SEED).permutation(8)`. Run normally, and as clones at a219218a, that is 2027 and one fixed order. Now each
clone gives another seed and another order. Without the draw from `jitter` they are right. It is a regression from the fix of S4.

**The promise.** Generators from the snapshot are reseeded, but a seed that the clone gives is left alone.

**Cause.** `renew` in `_watch_numpy` (internal/runtime/process/reseed/agents/python/sitecustomize.py) calls `bits._seed_seq.__init__()`. That object is the one that
the program passed in, and not a copy.

**Fix.** A sequence of seeds is renewed only if `default_rng` or a copy made it.

**Test.** `TestEveryWayToDrawDiffersInEachClone`.
