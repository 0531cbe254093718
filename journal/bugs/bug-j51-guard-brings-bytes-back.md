# J51: a guard region on shared memory brought old bytes back

**How it showed.** After `MADV_GUARD_INSTALL` and `MADV_GUARD_REMOVE` on a shared stretch, a page held the snapshot's bytes, where any other process reads zeros.

**Cause.** Newer kernels allow guards on mapped files, and empty the page with no event. The pager kept the extent.

**Fix.** The call fails with `EINVAL` there, before it has any effect, as on earlier kernels.

**Test.** `TestAdviceOnMemoryShowsNoPageThatHasNotComeOrWasFreed`.

**Cost and limits.** A program must then use `mprotect`, as it does on those kernels.

**Second reading.** Ran its test and the fuzzer, which installs guards; nothing found.
