# J2180: on a busy host, the race detector stalls the depot's tests

Found by CI, at f7b7a0ec. It is a fault of the tests' set-up, and not of a node.

**How it showed.** `internal/memory/depot` took 676 s in place of 67, and 18 tests failed, most with a copy that was stuck or whose parent
seemed frozen. The virtual machine ran nothing else, but its host withheld 30% to 60% of the cores in the minutes after. The same had happened
once at c03f4e22, on overloaded cores.

**Cause.** For each buffer above a small size, the race detector maps its records afresh. It then reads each of those pages before it
writes it, so the kernel first maps the zero page and then replaces it, which flushes the TLB of every core that runs the process. That waits for
cores that the host has paused. `perf` had 40% of the samples there, and a run used 42 s of user time against 496 s in the kernel.

**Fix.** The Makefile sets `clear_shadow_mmap_threshold` in `GORACE`. No test, limit or workload changed.

| Eight of those tests, in turn, on that host | Result | TLB flushes |
|---|---|---|
| Before | cut off at 40 s, twice | 1,407,557 and 624,075 until then |
| With a threshold of 1 GiB | passed in 8.6 s and 17.0 s | 54,873 and 59,728 |

The Makefile has 64 MiB, which covers these tests' buffers, so that larger ones that are never touched cost no memory.

**Test.** Those tests themselves. The stall needs a busy host, which no test can arrange.
