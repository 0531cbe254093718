# J1306: after `numpy.random.set_bit_generator`, all clones draw the same numbers


Found by a model trying to break the fixes.

**How it showed.** A cloned Python server calls `np.random.set_bit_generator(np.random.PCG64())` as it starts, and `/order` answers with `np.random.bytes(8).hex()`.
Two clones gave the same first id, in both runs and at a219218a. Without that call they differ.

**The promise.** `numpy.random` is listed as reseeded. Generators that a program builds from NumPy's classes are listed as not, and this case lies between the two.

**Cause,** by reading. `_watch_numpy` (internal/runtime/process/reseed/agents/python/sitecustomize.py) arms the lock of the first bit generator. The call replaces
both, and nothing arms the new lock.

**Fix.** The agent watches the bit generator that is put in place, and leaves seeding to NumPy's own function.

**Test.** `TestEveryWayToDrawDiffersInEachClone`.
