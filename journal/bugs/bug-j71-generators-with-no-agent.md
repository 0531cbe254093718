# J71: generators with no agent repeat in clones (closed)

**Showed.** After `srand(time(NULL))`, every clone drew the same from `rand`. So did Perl's, once the parent had drawn. See [F16](bug-f16-common-generators.md).

**Fix.** The preloaded library stands before the C library's `rand`, `random` and `drand48` and their seeding, and Perl has an agent. Both follow the other agents' rule:
a generator is seeded anew at its first draw in a clone, unless a second start has the same seed.

Rust's `ThreadRng` is compiled into its program, in a layout that no version promises, so it is not renewed. A deploy is refused if the snapshot has one that has been drawn from, which its counters show.
One that is linked and unused seeds itself in each clone, and passes. Both were run by hand with rand 0.8.5; a case of `TestGeneratorsThatTheSampleDoesNotReachDifferOrAreRefused` imitates the state.
The counters alone turned up in a JVM in one of two runs, so the 32 bytes before them must also look like a key, and a mapped file must have the generator's message of failure.

**Test.** `TestGeneratorsOfCAndPerlDifferInEachClone`, which also has constant seeds that must stay. The way to glibc's functions before 2.34 without `dlsym`, and arm64, were built and not run.

**Cost.** A server one of whose processes seeds those generators, as nginx does, is now started twice by its deploy. Perl's `rand` is a call of a subroutine. A server whose Rust library drew only for a pause or a login needs `shared_generators`.

**Still open.** Generators whose state the program holds itself: a `rand_r` that the parent never drew from, C++'s other engines, an `mt19937` from a `seed_seq` of over ten numbers, from libc++ or after a million draws, a static C library's other than glibc's `rand`, Rust's other crates and rand from 0.10 on, NumPy's other ones, and private copies of libraries.
Such a state is bytes that differ between two starts, as a hash seed or a key is, and changing those would break the server. `TestGeneratorWithNoAgentDiffersInEachClone`, now with `rand_r`, is the expected failure.

**Second reading.** Run: C with constant seeds draws what a replica does, Perl's clones repeat, and nginx and a Rust server with a `HashMap` deploy. The argument does not hold for `mt19937` and `mt19937_64`, whose state, run backwards, proves word for word
what it is and gives its seed: a deploy now reads the parent's memory once more for those, at 1 to 2 s a GB, and each clone's are filled anew unless a second start has that seed (`TestMersenneTwistersOfCPlusPlusDifferInEachClone`; the snapshot's state has the field `Twisters`).

**Third reading.** Run, and four faults of the renewal were fixed: a copy in another round parted from its original (`TestCopyOfATwisterThatLagsBehindStillFollowsIt`; the snapshot's twisters have the field `Rounds`),
and a constant seed from a late request was renewed (`TestTwisterThatALateRequestSeedsWithAConstantIsLeftAlone`; a second start with fewer twisters now gets as many samples as the parent). An `int` in half of a dead twister's first word would have been overwritten
(`TestHalfAWordOverADeadTwisterIsNotTakenForItsOwn`), and 8 MB of small numbers used up the search, in 25 s, and hid a real one (`TestTableOfSmallNumbersHidesNoTwister`).
[J400](bug-j400-twister-kept-for-replay.md) remains. By reading, Python's and Ruby's states have narrower words and cannot match, and no time limit stops the search of a server that maps terabytes.

**Fourth reading.** Run: 10,000 twisters of both widths, from random seeds and up to five rounds on, were all found with their right round, and the renewal's twist matched the standard's. The three tests with C++ servers behave as said; the rest was only read.

**`rand_r` and `erand48`.** The preloaded library now stands before these too, and before `nrand48` and `jrand48`. It takes what a state holds at its first draw in a parent for its seed, for the first 32 states of a process, and renews it in a clone
if a second start lacks that seed and the program has not written to it since (the case `C, with its own state`). Such a server is started twice by its deploy. arm64 was built and not run.

No fix is possible for one word that the parent never drew from, or whose draws are compiled in, as `default_random_engine`'s are. A word that holds the time of start-up is the same whether buyers' requests draw ids from it, and it must differ in
each clone, or they show it or shuffle by a copy of it, and it must stay.

**`seed_seq` and static programs.** Both are now found and renewed. A sequence's two passes are undone and made again, and must give each word (`reseed/sequence.go`, `TestTwistersFromASeedSequenceDifferInEachClone`). That works for up to ten numbers; 624 leave nothing to check.
A static glibc's table is run backwards to its seed (`reseed/table.go`, `TestRandOfAStaticProgramDiffersInEachCloneUnlessItsSeedIsConstant`). Both tests failed before. Such servers are started twice by a deploy, and an earlier node fails to start a clone that has such a table.

**Fifth reading.** Run: a constant state that a late request first gave to `rand_r` was renewed, so a second start with fewer seeds now gets as many samples as the parent (`TestConstantStateOfRandRThatALateRequestFirstDrawsFromIsLeftAlone`), and a state on the stack is left alone
(`TestStateOfRandROnTheStackFollowsEachRequestsSeed`). By reading, only the state that a call has just been given is written, so none that is freed, and a constant that only a late timer or the hook first draws from is still renewed.

**Third reading,** of the late constants. Run: a constant `rand_r` state that a late timer or the `before_checkpoint` hook first drew from was renewed. A second start with fewer seeds now lives as long as the parent, and then gets that hook
(`TestConstantStateOfRandRThatALateTimerFirstDrawsFromIsLeftAlone`, `TestConstantStateOfRandRThatTheHookFirstDrawsFromIsLeftAlone`; both failed before). That costs such a deploy up to half of `warmup_timeout`. For `seed_seq` and static programs only their tests were run.

**Given up, after an attempt that failed.** The preloaded library was changed to renew a state of `rand_r` that is off the stack and first drawn from in a clone, and run. Ids from a word that held the time of start-up then differed.
But a server that shuffles by a copy of that word got other numbers than from the original, and a constant state differed in each clone, so it was dropped. Nothing was built for engines that are compiled in: by argument their word is the same case, with no call to stand before.

**Closed by replicas and the contract.** A replica seeds its own. Under `clone:` a compiled program is refused until `shared_generators` names it, and memory is no longer searched or patched. A state that an interpreted program holds is the hook's to seed. The expected failure became a row of the tests in [the table](../decisions/clone-contract-generators.md).
