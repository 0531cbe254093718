# The checks of release 0.4

A model made these on a 32-vCPU AMD EPYC machine that was running other tests, with a load of 100 to 300. So they show what works,
and not how fast. [docs/performance.md](../../docs/performance.md) has the figures.

## The release's files

Each program ran in an empty folder, with the clone moved away or deleted: `up`, `new`, `deploy`, `invoke`, `status` and `down`.

| From a fresh clone | Commit | Verdict |
|---|---|---|
| `make dist` | 79d35fbd | It makes the archive, the package and the image, and their checksums match. All three are named 0.4.0. |
| The archive's program | 79d35fbd | It serves the function. `version` and `status` say 0.4.0. |
| The package's, unpacked with `dpkg-deb -x` | 79d35fbd | The same. The package was not installed, so its scripts and unit did not run. |
| `go install ./cmd/forktree` | 270f154e | It serves the function, and says 0.4.0+270f154. |
| The README's commands, as typed | 270f154e, b7b196dc | Each works. On two cores that other tests filled, `rehearse` lost 43%, and called its own run not valid. On two quieter ones it passed, and lost none. |
| `make demo`, on ten cores | 270f154e | It took 76 s. Cold starts lost 22.5% of 30,808 checkouts, and clones none. Both runs were valid, and kept every promise. This one run is the README's picture. |
| The tutorial, by its test | 7ac1ade0 | It passes. |

The first three were built with `-buildvcs=false`, and so name no commit, as a build from a source archive does not. The image ran
only in `test/kube`.

## What earlier releases stored

`TestWhatEachReleaseStoredOpensWhole` builds each release, and has it store two functions with their revisions, secrets and windows.
It then starts this release on those disks, compares the lists, and serves, rolls back and deploys.

| Format | Commit | Release | Verdict |
|---|---|---|---|
| 0 | 7b44b41, 1cf09d3 | 0.1, and a later build of it | Both open whole. |
| 1 | 6c59824 | between 0.1 and 0.2 | It opens whole. |
| 2 | c10dbb62 | 0.2 | It opens whole. |
| 3 | a219218a | 0.3 | It opens whole. |
| 4 | c03f4e22 | 0.3 with its fixes, which still calls itself 0.3.0 | It opens whole. |

That is one run with the code of 7ac1ade0, in which no case was skipped. `TestRollingUpgradeFromTheLastReleaseLosesNoRequest`, from
c03f4e22, passed in it too. All of `test/upgrade` and `test/install` had passed at 7b34c59b.

## The known issues

All 52 rows have an expected failure and a page among the bugs, and each bug showed in a full run of the tests at
7b34c59b. So none was dropped. J161 and K20 each showed in one of their two tests. K20 comes by chance, and two earlier runs missed it.
Two faults that only measurements have shown are listed without a test.

## The promises' introduction

An edit for length had dropped two claims of c03f4e22. Both are true, and stand again. Every `bench` starts the checker, with no flag
against that, and a soak is a bench. `TestCheckerCatchesPlantedBugs` plants one bug for each of the six promises. A third sentence, that
no test drops unsynced writes, stays out, since `TestDeploysOutlastAndFollowALossOfAllPower` now does.

## The manual's length

The README and `docs/` had 37,208 words at c03f4e22, and 41,837 before this release's edit. They are shorter than the former again.
The cuts took sentences that transcribed the code: the planner's special cases, the order of signals under scripts, the audit log's
buffers, and the like. Those were true, and the pages at 7b34c59b still have them. The review of c03f4e22 had found two sentences
untrue, and both were still there: that no request waits for etcd, though one may for a permit of `connection_limits`, and that no test times anything.

Two other models then read the edit against c03f4e22's text. They found about ten limits and claims that it had cut, five weaker
promises that the changelog did not name, and a backup step that 0.3.0 cannot follow. Those are mended.
