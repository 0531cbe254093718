# J121: an unmap that fails lost pages that the kernel had evicted

**How it showed.** An `mremap` tried to grow over shared pages, the kernel evicted them, and a `mmap` with `MAP_FIXED` over them failed. They then read as zeros. The test forces the eviction; by reading, it otherwise takes swap.

**Cause.** The pager told a failed unmap from a mapping that had grown there by whether the page was still in the page table. See [C10](bug-c10-failed-call-changes-memory.md).

**Fix.** That is asked only of a page that is the process's own, which eviction cannot take.

- An anonymous mapping that has grown there is known by its kind: it takes no page of the snapshot's.
- A shared mapping can grow only over all of its way. So the process gets its own copy of one page there, the witness. While that stands, nothing has grown. If it has gone and the rest of the way is in doubt, those pages are unsure, and a touch kills the clone.
- This needs the caller's own ledger. It is known for a process that was restored. A child that was forked since gets `ENOMEM` for such a call, as does one that may not move, which had no room anyway.

**What failed.** Copying every page in the way gave a server that grew a block from 4 MB to 80 some 85 MB of its own. Calling the whole way unsure, with no witness, killed 43 of 120 clones of a harmless server whose threads grow blocks and free their neighbours.

**Test.** `TestFailedUnmapKeepsEvictedPagesThatAMappingTriedToGrowOver`, now with six kinds of growth, `TestPageInTheWayOfASharedMappingIsJudgedByItsWitness`, and for the harmless server `TestThreadsThatReallocAndFreeNeighboursKeepTheirMemory`.

**Cost and limits.** One page for such a call, and a read of `/proc` for every `mremap`; not timed. A lazy clone no longer waits for the shared chunks in a mapping's way. `realloc` copies where a forked child gets `ENOMEM`; a program that calls `mremap` itself sees the error. C10's other case, of a mapping that lands within the same microseconds, was not looked at again.

**Second reading.** Ran the fuzzer in 480 clones that share their memory and 600 that copy it, and grew a shared block in clones of snapshots from 1cf09d3 and a99c5b9: no wrong byte. The witness was only read, and no hole found. The changed test keeps its one case and its expectation, and adds five.
