# J283: the fault tests ran without the shipped standby

**How it showed.** Every trial turned standby off, and no test ran the soak's defaults, which are fencing and standby together.

**Fix.** `test/faults` now leaves standby as shipped, but for the tests of nodes with memory for one image. `TestShortSoakWithItsDefaults` is new.
Trials in other packages still have none, as `TestImageEntersASiteOnce` must: it counts the bytes of a copy that standby would have made before.

**Run.** All 61 fault tests but the soaks passed with standby, once, on three cores that a second cluster and the simulator also filled. The new soak passed there too.

**The tests that had failed on a crowded machine** at 1cf09d3 were among them, and none failed, so their causes stay unshown. `TestThreeTimesTheLoadThatTheQuotaCanServe` served 99.7% of capacity.
The load average was about 30, where it had been 150 to 270. None of them was changed.

**Second reading of three changed tests.** All are as strict as at 1cf09d3. `test/netns` only gained a way to pass flags, and its old tests pass none. `test/layers` places three new packages, and moves none.
`TestCrashAtEveryStepOfPublishing` keeps every check and adds one; its wait also makes sure that a deploy, and not a moving copy, sets off each crash.

`make demo` was also run from a clean clone as a user with no privileges and an empty module cache, on three busy cores. It ended well, with no checkout lost by forks.

**Second reading.** The tests that need an image to travel were read, and three were run with changes. Two had become vacuous and one could fail by chance: [J371](bug-j371-standby-did-the-fault-tests-work.md). Eight run without standby again.

**Both ways.** A later review could not confirm that the other tests still meet a copy under way. `TestWithImagesOnDemand` (now the tests named `TestOnDemand…`) now runs 23 of them a second time, without standby, as 1cf09d3 ran them.
A second reader compared that list with 1cf09d3's tests and added six, which passed once: frozen instances, evicted images, a node that can serve nobody, and three of a lowered quota. The rest strike no node, have the standby that they had then, or strike only once every node has instances.
`TestCrashAtEveryStepOfPublishing` keeps moves and repairs from its victim, so `TestCrashAtEveryStepOfMovingACopyToASecondSite` now crashes one at each step of a move.
