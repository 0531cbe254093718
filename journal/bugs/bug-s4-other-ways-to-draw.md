# S4: some draws from NumPy and Ruby's `Random` were the same in every clone

**Found by** a model testing ordinary servers from outside.

**How it showed.** Three clones gave the same number from `numpy.random.sample`, the shared generator itself,
`default_rng().bit_generator`, a copy of a generator, and `Random.new.freeze`.

**Cause.** The agents wrapped some of the functions that lead to a generator, and skipped a frozen one.

**Fix.** Every draw in NumPy takes its bit generator's lock, so the agent supplies that lock and renews the state in it. The wrappers
of the draws are gone. In Ruby a frozen `Random` from the snapshot draws from a new one, and one from `Marshal.load` is renewed too.

**Test.** `TestEveryWayToDrawDiffersInEachClone`: 23 ways in NumPy, and 10 ways for each of five kinds of `Random`.

**Cost, and what failed.** A bit generator's `lock` cannot be set, so the class that its module calls is replaced. Only NumPy 1.24 was
run. Covering generators that the program builds from the classes would take a search of the heap for each lock's owner, so those stay
listed as not reseeded.
