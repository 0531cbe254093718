# S9: four more standard generators gave the same numbers in every clone

**Found by** a model testing ordinary servers from outside.

**How it showed.** Three clones agreed on `Math.random` in `vm.compileFunction`, a deserialised `java.util.Random`, `rand` through the
C library's own handle, and PHP's `lcg_value`.

**Cause.** Each passes by the place where its agent stands.

**Fix.** The first two are covered.

Open: the other two, for which no fix has been tried.

**Test.** `TestEveryWayToDrawDiffersInEachClone` and `TestGeneratorIsRenewedWhateverItsSeed`.
`TestGeneratorsThatNoAgentStandsBeforeDifferInEachClone` is the expected failure.

**Cost, and what failed.** Nothing.
