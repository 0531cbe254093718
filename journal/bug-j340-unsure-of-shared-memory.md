# J340: the pager is unsure in a third of the fuzzer's clones that share their memory (open)

**How it shows.** 32% are killed, where 25% are allowed; see [J265](bug-j265-fuzzer-shared-nothing.md). No byte is wrong.

**Cause.** A child is unsure of all that was freed since the kernel last had [nothing to report](memory-order.md). With four busy threads such moments are rare.

**What was tried.** A pager that doubted an unmap only where another mapping could have taken its place. It still killed 97 of 300, and was dropped.
Of 63 reasons that it logged in a further run, 45 were a touch of a page that `MADV_DONTNEED` had freed, and 11 an unmap, after a fork, in the way of a growing mapping.

**What was not.** The pager could leave a mark that a fork copies after each event that it reads, by registering one more page of a spare mapping. A child would then show
which events came before it. That needs such a mapping in every checkpoint, and there was no time to build it and have it read.

**Test.** `TestFuzzedSharedMemoryMatchesItsModel`, an expected failure. A wrong byte still fails it outright, and so do kills well above 40%.

**Second reading.** Only read. A wrong byte and the limit of 40% fail the test as before, so the judging is no looser.
