# J71: generators with no agent repeat in clones (open)

**Showed.** After `srand(time(NULL))`, every clone drew the same from `rand`. So did Perl's, once the parent had drawn. See [F16](bug-f16-common-generators.md).

**Fix.** The preloaded library stands before the C library's `rand`, `random` and `drand48` and their seeding, and Perl has an agent. Both follow the other agents' rule:
a generator is seeded anew at its first draw in a clone, unless a second start has the same seed.

**Test.** `TestGeneratorsOfCAndPerlDifferInEachClone`, which also has constant seeds that must stay. The way to glibc's functions before 2.34 without `dlsym`, and arm64, were built and not run.

**Cost.** A server one of whose processes seeds those generators, as nginx does, is now started twice by its deploy. Perl's `rand` is a call of a subroutine.

**Still open.** Generators whose state the program holds itself: `rand_r`, C++'s `mt19937`, a static C library's, NumPy's other ones, and private copies of libraries.
Such a state is bytes that differ between two starts, as a hash seed or a key is, and changing those would break the server. `TestGeneratorWithNoAgentDiffersInEachClone`, now with `rand_r`, is the expected failure.
