# G20: in a ready-made module all clones had one host name

**How it showed.** Four clones of a module from plain `go build` all called themselves `wasip1-3`, and so would share any lease.

**Cause.** The names, like the renewal of [seeded generators](bug-g1-seeded-generators.md), come from edits that only forktree's own
build makes to the standard library. The compiler folds the constants into their callers, so nothing can be replaced afterwards.

**Fix.** By refusal, and only of modules at risk. If a ready-made Go module lacks the build's mark, the client reads its table of
functions and their code. One outside the standard library that loads the string `wasip1` or seeds a generator refuses the deploy,
by name. `forktree build` makes a module with the edits. Refusing every unmarked module was rejected: most use neither.

**Tests.** `TestModuleFromPlainGoBuildIsRefusedIfClonesWouldShareAName`, and `TestEachLifeHasItsOwnHostName` for the edits.

**Cost and limits.** The same string is `runtime.GOOS`, so printing that is refused too, as is a constant seed. `os.Getpid` leaves only
the number 3 in the code, so a module that uses it without the host name passes, and is like containers that all have process 1. So does
one that calls `os.Hostname` through a variable. A client that uploads a module by the API is not checked.

**Second reading.** Read the code and ran its test; found nothing beyond the stated limits.
