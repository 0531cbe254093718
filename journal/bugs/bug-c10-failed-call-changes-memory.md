# C10: a call that failed changed a clone's memory

**How it showed.** Pages read as zeros after `MADV_FREE` had failed, or `mmap` with `MAP_FIXED`, or `munmap` next to a sealed page. A failing `MADV_WIPEONFORK` lost another thread's writes, and we found that a failing `mremap` did too.

**Cause.** The kernel reports a removal or an unmap before it knows whether the call succeeds, and the pager believed it. To give a process its own copy of shared pages, the pager read them and wrote them back.

**Fix.**

- `MADV_FREE` succeeds and does nothing, which it may. `MADV_WIPEONFORK` on a shared stretch fails before it runs.
- An unmap only marks its pages. Once no event is on its way, the pager asks whether they still have a mapping. One that has grown there meanwhile would look the same, so shared pages in the way of an `mremap` are now filled first, and only a failed call leaves them in place. Where it cannot tell, the pages are unsure, and a touch kills the clone.
- The kernel copies shared pages itself, for a `process_vm_writev` from an address that cannot be read. Only those that it has not copied, being read-only, are written back.

**Test.** `TestMemoryCallsThatFailLeaveEveryByte` and `TestUnmapCountsOnlyOnceItIsConfirmed`. The memory fuzzer's children now make calls of `mmap` that fail. Of 600 lazy clones each way, it had 18.5% killed as unsure when they copied their memory, and 19.8% when they shared it. Before, with the old workload, that was 17.8% of 500 that copied. A first version gave 28%: it kept its doubts until every unmap was confirmed, and the failing calls came just before forks.

**Cost and limits.** A lazy clone may wait for more chunks at an `mremap`. By reading, a failed unmap can still lose pages in two cases: the kernel has swapped out a page that was filled for an `mremap` (J121); or, which we could not bring about, a mapping lands just below them within the same microseconds, while another process asks for more at the same address.

**Second reading.** The fuzzer's failing calls had been moved behind its forks; they now also come before them, and 21.5% of 400 lazy clones were killed as unsure (19.2% of 600 without), with no wrong byte. The case of the swapped page is real, and is [J121](bug-j121-evicted-page-lost.md); the other was only read. A server that frees only with `MADV_FREE` reaches its limit as it did on 1cf09d3, and one under jemalloc kept its bytes (both run).
