# A suite that does not crowd itself

## The problem

CI refused five of nine submissions, and took 38 to 50 minutes. Most refusals were a short soak. In the last, it had 1,032 good answers of
14,291, and reported that 29.3 of the 32 cores had gone to other programs or to the host. `go test -p 3` ran three packages at once, each
with up to 32 tests, and each test with a cluster of up to nine nodes. Nodes decide differently on busy cores, so that is not only slower.
On four cores `TestShortSoakWithFencingAndStandby` failed 9 of 17 runs beside other work, and 0 of 6 alone. Each time, a publish was still
compiling: the soak kills all nodes, and machine code was cached only in memory.

## Compiled code

| Option | For | Against |
|---|---|---|
| Give the soak's publish more time | One line | It eases the test, and users would still wait |
| A cache of machine code on disk | Simple to describe | A new kind of file to encrypt, to bound, to keep out of etcd's reserve and to delete with its function |
| **Take the code from a stored snapshot** | Those files exist, and every chunk proves itself. The node with the second copy gains too | A node that stores no snapshot of that module still compiles |

Only the last was built. A snapshot's state names its code by a hash of the module and of the program that compiled it, since any other build
may rewrite a module in another way. A compilation takes about 10 s of CPU. In one soak on three cores, the first three deploys took 36 s.
The last publish went to a node that had never deployed that function, took the code of another's snapshot, and had ended 3.5 s after the load, where 30 are allowed.

## Cores

| Option | Verdict |
|---|---|
| Have `clustertest.Start` take cores and pin the nodes | Not built. A test's own load, its builds, its databases and all the tests with no cluster would still run everywhere |
| Pin each package | Not built. A package's tests would crowd each other, and the longest package took 21 minutes |
| **A process for each top-level test, pinned with all that it starts** | No test had to change for it, and each meets the same two cores on any machine |

`internal/testkit/suite` builds the two programs and all test binaries once. It takes cores by file locks, so two runs also take turns.

We expected that tests would fail on two cores, or depend on each other's state. None did. We also feared the cost of cores that idle while a
test waits, and of each process compiling its guests again. But the many tests that had run in turn within their package now run side by side, which gains more.

| Beside other work on the same 32 cores | Before | After |
|---|---|---|
| The short suite under `-race`, 1,389 tests, after its build | not recorded | 2 min 28 s |
| All of `.ci/run` | 38 to 50 min, on an idle machine | 22 min, and 12 more for two tests that started late |

One of those two was `TestWithImagesOnDemand`, whose 29 clusters ran in turn, for 18 minutes. They are top-level tests now, and `timings.txt` starts the longest first.
On the idle machine, all of `.ci/run` then took 22 minutes at cec62faa, and its 2,451 tests had no failure.
The first run had six failures. Five came from changes of the hour before, and one is [a seed that depends on chance](../measurements/checks-0.4.md).

## What it does not cure

A host that withholds most of a virtual machine's cores still fails the tests that count buyers. Each failure now states how busy its cores
were, and how much of their time was withheld. A daemon that leaves its test's process group is not ended with it.
