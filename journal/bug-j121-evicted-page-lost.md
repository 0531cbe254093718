# J121: an unmap that fails loses pages that the kernel has evicted (open)

**How it shows.** An `mremap` tries to grow over shared pages, the kernel evicts them, and a `mmap` with `MAP_FIXED` over them fails. They then read as zeros. The test forces the eviction; by reading, it otherwise takes swap.

**Cause.** The pager tells a failed unmap from a mapping that has grown there by whether the page is still in the page table. See [C10](bug-c10-failed-call-changes-memory.md).

**What was tried.** Giving the process its own copy of every shared page in an `mremap`'s way passes the test. But a harmless server that grew a block from 4 MB to 80 then had 85 MB of its own in place of 8, which would kill one near its limit. That seemed worse, and was undone.

**Test.** `TestFailedUnmapKeepsEvictedPagesThatAMappingTriedToGrowOver`, an expected failure.
