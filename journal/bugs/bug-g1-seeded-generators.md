# G1: buyers got the same ticket codes from a seeded generator

**How it showed.** A package's `rand.New(rand.NewSource(time.Now().UnixNano()))` gave 2,000 tickets about 210 different codes, with no
warning.

**Cause.** The generator's state is in the snapshot, and the deploy compares only what the sample draws. Known id libraries only warned.

**Fix.** The build compiles `math/rand` and `math/rand/v2` from edited copies. A source, PCG or ChaCha8 that is seeded before a snapshot
notes that, and fills its whole state afresh at its first use in each life. A constant seed is left alone, since replicas would agree too:
one below 65,536, or one that the worker finds in the module's code or in `env`. A function that can call xid, `ulid.Make`, snowflake and
the like is refused, unless `shared_generators` lists the library.

**Tests.** `TestOwnGeneratorsDifferInEachLifeUnlessTheirSeedIsConstant`, `TestRepeatingIDsRefuseADeploy`.

**Cost and limits.** One comparison for each number drawn, and a new import, `go_constant`. A seed that is computed from constants, such as
a name's hash, counts as random; that shows only if the first draw comes after the snapshot. Up to 7 bytes that `Rand.Read` had left over
are still shared. Libraries that we do not know are still found only by the sample.

**Second reading.** Ran a generator that is seeded with a name's hash at start-up: it now gives other numbers in each life, where it used to
agree with a server. That is [J112](bug-j112-computed-seeds.md). The list of
id libraries was only read.
