# J112: a generator with a computed constant for a seed differed in each life (open in part)

**How it showed.** A seat map's generator, seeded with a name's hash, gave other numbers in each life. Replicas of a server agree on them.

**Cause.** The fix for [G1](bug-g1-seeded-generators.md) renews every generator whose seed is not written in the program. One start cannot tell a computed constant from a random seed.

**Fix.** A generator keeps a digest of such a seed. If a cold start has any, the deploy rehearses a second one, with its clock some 400 days ahead, and
generators whose digests both starts had are kept. The rehearsal ends at its first call, or when it has as many seeds as the first start, so nothing outside sees it.

**Tests.** `TestGeneratorWithAComputedSeedIsLeftAlone`, which was an expected failure, and `TestGeneratorSeededFromTheDayOrTheHostIsRenewed`.

**Cost.** Part of a second start, whose output is logged again, for a program with any such seed. A new import, `go_common`, and the state's new field `Seeds`. An older node cannot run such a module.

**What is left.** A seed that is made after the first call or in the sample request is still renewed (`TestGeneratorWithASeedComputedAfterACallIsLeftAlone`, an expected failure). A whole
second start would see it, but would repeat start-up's calls, and was not tried. So is every computed seed of a program that asked for its host's name or its process id: those are the
same in all cold starts, and repeated codes are worse.
