# J265: the memory fuzzer's clones shared no memory

**How it showed.** A deliberately weak fix for [J121](bug-j121-evicted-page-lost.md) killed no clone of the fuzzer's. Its clones mapped none of the snapshot, also in the three cases that are named for sharing.

**Cause.** The server's blocks adjoined its main thread's own data. A run of pages with that in it is copied whole. So earlier figures for sharing, as in [C10](bug-c10-failed-call-changes-memory.md), may have been for copied memory too.

**Fix.** The server can keep its blocks apart, and a test that asks for that fails if clones still copy over a quarter of their memory. The earlier tests keep their workloads and allowances.

**Test.** `TestFuzzedSharedMemoryMatchesItsModel` and `TestThreadsThatReallocAndFreeNeighboursKeepTheirMemory`.

**Figures.** No clone read a wrong byte. On a crowded machine the pager killed these as unsure:

| Workload | Clones | Killed |
|---|---|---|
| The fuzzer, copied and lazy; 25% are allowed | 300 | 24% |
| The fuzzer, shared, before J121's fix | 120 | 38% |
| The fuzzer, shared; 40% are allowed | 300 | 32% |
| Threads that only `realloc` and `free`, shared | 600 | none |

**Limits.** The share is higher with sharing, since a shared page stays in the ledger after it has been touched. Nearly all of those clones had freed memory in one thread while another forked. Leaving out the doubts that a move causes did not lower it.

**Second reading.** Allowing 40% was a raised allowance for the default mode, so the shared case is now judged against 25% as an expected failure, [J340](bug-j340-unsure-of-shared-memory.md). The two lazy cases that copy had 26% of 200 killed on a crowded machine, and the other four about 1%. At 26% one of the two reaches the 12 of 20 that fail it about once in 350 runs, and at 20% once in 5,000; its limits were left alone.
