# J340: the pager is unsure in a third of the fuzzer's clones that share their memory

**How it shows.** 32% are killed, where 25% are allowed; see [J265](bug-j265-fuzzer-shared-nothing.md). No byte is wrong.

**Cause.** A child is unsure of all that was freed since the kernel last had [nothing to report](../decisions/memory-order.md). With four busy threads such moments are rare.

**What was tried.** A pager that doubted an unmap only where another mapping could have taken its place. It still killed 97 of 300, and was dropped.
Of 63 reasons that it logged in a further run, 45 were a touch of a page that `MADV_DONTNEED` had freed, and 11 an unmap, after a fork, in the way of a growing mapping.

**What was not.** The pager could leave a mark that a fork copies after each event that it reads, by registering one more page of a spare mapping. A child would then show
which events came before it. That needs such a mapping in every checkpoint, and there was no time to build it and have it read.

**Test.** `TestFuzzedSharedMemoryMatchesItsModel`, an expected failure. A wrong byte still fails it outright, and so do kills well above 40%.

**Second reading.** Only read. A wrong byte and the limit of 40% fail the test as before, so the judging is no looser.

**A first fix: the mark.** Each checkpoint gets a mapping of seven inaccessible pages, below all its others. After each batch of events that frees some of the snapshot's pages, the pager registers or unregisters one of them, so that they count in a Gray code.
Registering is the one change that the kernel allows while an event is on its way, and a fork copies it. When the fork's event comes, the pager probes the child's pages, and drops its doubt of every removal that the count covers.

Each way to fail gives a count that is too low, and so only the old doubt: a code that has wrapped, a child that has already begun to change its memory map, and a checkpoint of release 0.2, which has no such mapping.

| Clones killed as unsure | Without marks | With |
|---|---|---|
| the fuzzer, shared, 100 in each of three modes | 26, 23 and 30 | 12, 9 and 17 |
| one thread frees a page and forks while three free others, of 60 | 44 | 0 |

One run each, on a machine whose load was 40 to 50 on 32 cores. A later run of two minutes with marks was worse: 85 of 440, 52 of 310 and 26 of 185, or 17%. No byte was wrong in any. The cost is one `ioctl` for each such batch, and was not measured. Memory that was never the snapshot's costs nothing.

Two other marks were only thought through. Registering the freed range itself in another mode needs no spare mapping, but splits the program's, and `mremap` then fails across the split. Writing a counter through `/proc/PID/mem` needs the process's number, which the pager lacks for a child.

Unmaps and moves are in doubt as before, since an unmap that is reported may still fail. `TestFuzzedSharedMemoryMatchesItsModel` now has the quarter that its sibling has, in place of 40%.
`TestChildIsSureOfAPageThatWasFreedBeforeItsFork` is the second row, and fails without the marks.

## That did not close it

A Python server that freed memory and forked on each request still had [0.7 to 13% of its requests fail](../measurements/checks-of-the-0.3-fixes.md). The nodes' events gave the pager's doubt as the reason.

**Cause.** The mark was made after the event had been read, and reading is what lets the freeing thread go. It could empty the pages and fork before the pager ran again.
The test had hidden this, by sleeping 200 µs between the two. A child that began to change its memory map before its marks were read lost them all, and every unmap near a fork was doubted.

**Fix.**

- The pager reads one event at a time, and marks first, while the thread still waits. A child without that mark has the pages, and one with it may have zeros. No count is left between.
- A child's marks are read at its first quiet moment, and no fault of its is served before. The count has 16 bits in place of 6.
- An unmap is doubted only where a mapping may have moved or grown. Anywhere else the child has no mapping that faults.

| One run each, at a load of 30 to 60 on 32 cores | Before | After |
|---|---|---|
| Requests that failed: one thread | 17 of 2,400 | 0 of 1,923 |
| three more threads that free pages | 299 of 2,280 | 0 of 1,674 |
| three more that unmap | 228 of 2,280 | 0 of 1,800 |
| Clones killed in `TestServerThatFreesAndForksOnEachRequestIsNeverKilled` | 59 of 60 | 0 of 60 |
| Clones killed by the fuzzer, shared | about 17% | 11 of 60 |

**What is left.** The fuzzer also calls `mremap` on three threads while a fourth forks, and that still kills as many. Three threads that free memory without pause would keep
every fault waiting if events were only read singly, so after 1,000 in a row they are read in batches, with the old doubt.

The kernel cannot be asked whether the next message is an event. The pager takes it for one if the descriptor is readable, a change is under way, `fdinfo` shows no waiting fault, and the descriptor
is readable again. To mislead that, signals would have to withdraw two faults, each between two of those system calls, while a fork and a third event were both overtaken by the removal. That is an argument, and no test has produced it.
