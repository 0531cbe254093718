# J112: a generator with a computed constant for a seed differed in each life (closed for replicas)

**How it showed.** A seat map's generator, seeded with a name's hash, gave other numbers in each life. Replicas of a server agree on them.

**Cause.** The fix for [G1](bug-g1-seeded-generators.md) renews every generator whose seed is not written in the program. One start cannot tell a computed constant from a random seed.

**First fix.** A generator keeps a digest of such a seed. If a cold start has any, the deploy rehearses a second one, with its clock some 400 days ahead, and
generators whose digests both starts had are kept. The rehearsal ends at its first call, or when it has as many seeds as the first start, so nothing outside sees it.

**Tests.** `TestGeneratorWithAComputedSeedIsLeftAlone`, which was an expected failure, and `TestGeneratorSeededFromTheDayOrTheHostIsRenewed`.

**Cost.** Part of a second start, whose output is logged again, for a program with any such seed. A new import, `go_common`, and the state's new field `Seeds`. An older node cannot run such a module.

**What that left.** A seed that is made after the first call or in the sample request is still renewed (`TestGeneratorWithASeedComputedAfterACallIsLeftAlone`, an expected failure). A whole
second start would see it, but would repeat start-up's calls, and was not tried. So is every computed seed of a program that asked for its host's name or its process id: those are the
same in all cold starts, and repeated codes are worse.

**Second reading.** Run, with two clones each: seeds from Unix seconds, minutes, nanoseconds, the weekday, an elapsed time, a map's order and a random number were all renewed. A host
saw start-up's call once. A program that panics at the later date still deploys; so does one that waits for ever at that date, but only after all of `warmup_timeout` (2 minutes).
Found: as the fix was first written, a seed hashed from `sdk.Identity()` in start-up is kept with no warning, since the identity is empty in both starts. Both clones drew the same number, and
before the fix they did not. In a copy, making an empty `Identity` count as asking for the host's name cured it. A bare `os.Getpid()` or `os.Getppid()` as the seed repeats too, as it did before
the fix, because it is small. Only read: a seed with few possible values can agree in both starts by chance, and is then kept. `TestGeneratorWithAComputedSeedIsLeftAlone` is stricter than it was: two clones, and no expected failure.

That cure is in: `sdk.Identity` in an `init` function counts as asking for the host's name, and is warned of likewise. Its case in `TestGeneratorSeededFromTheDayOrTheHostIsRenewed` failed before. The bare process id was [J8](bug-j8-seed-from-the-process-id.md).

**Reading of that cure.** It held only while `init` ran. A seed made of the identity later was renewed just because the rehearsal never got so far, and a program that merely logged its identity lost all its computed seeds.

**Second fix.** One rule in place of the search of the module, the small numbers and the warning: a seed is kept if no other start that got so far lacks it. Each start draws its own host name and process id.
The rehearsal has an identity too, is given the first start's answers from a record, and goes on through the sample. A record cannot tell a host's constant from a sequence's next number, so a seed that
follows a call, or that the rehearsal did not reach, must also come up in a real second start. A refresh is treated alike. `seeds_test.go` has fifteen programs.

**Its cost.** Every program that seeds a generator is rehearsed up to its last seed. One with a constant seed after a call runs its start-up, or its refresh hook, twice, calls included.
The node keeps up to 64 MB of a start's answers. Two more imports, `go_seed` and `go_rehearsal`.

**Its limits.** A seed with few values, such as the process id modulo 4, agrees by chance as often as in two replicas. Past 4,096 seeds only small ones are kept. If the rehearsal fails early, a seed from the date
is kept, as by replicas that start on one day. If the real second start fails, the deploy warns, and the seeds that it missed are renewed.

**Second reading of that fix.** Run on the release before too, it had two regressions: a refresh hook's `POST` was sent twice, and the seed 42 was renewed if start-up could not run twice. A refresh that may have written now has no second start,
and a small seed that no start reached is kept (`TestRefreshThatWritesIsRunOnce`, `TestSmallSeedOfAProgramThatStartsOnlyOnceIsLeftAlone`). A deploy's second start stays, since a second replica or a restart repeats a migration too.

**What is left** (`TestLargeSeedOfAProgramThatStartsOnlyOnceIsLeftAlone`). A large seed is still renewed in those two cases, with a warning. The record cannot tell it from one that is made of a sequence's next number, and to keep that would repeat codes.

**Third reading.** Only read. A refresh hook whose `GET` has an effect is still run twice if it then seeds a generator with a constant; nothing else was found.

**Third fix, undone.** Where no second start reached a large seed, the start was rehearsed once more with other data in every answer, and a seed that still came up was kept with no warning.
That cured the expected failure, but the altered answers had the same length, status, keys and number of rows.

**Second reading of that fix.** Run: with a seed made of the length of a list of workers, both clones drew the same, with no warning, where replicas and the release before differ (a case of `TestSeedFromAnAnswerToAProgramThatStartsOnlyOnceIsRenewed`, seen to fail).
No set of altered answers proves that a seed depends on none, and repeated ticket codes are worse than a warned-of seat map, so the fix was taken out. `TestLargeSeedOfAProgramThatStartsOnlyOnceIsLeftAlone` is an expected failure again.

**Given up,** after the third fix was built, run and broken. The rest is an argument. With one real start, a constant and a seed that is made of that start's answers look the same, and only the first may be kept.
A refusal in place of the warning would also stop the second kind, whose clones are right as they are.

**Since replicas became the default.** A replica's generators are left alone. A clone's are all renewed, by the contract, so one that must replay is seeded in `AfterClone`. The rehearsals are deleted.
[clone-contract-go](../decisions/clone-contract-go.md) has the test that replaces those above.
