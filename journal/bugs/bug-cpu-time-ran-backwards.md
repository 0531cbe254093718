# A clone's CPU time ran backwards (closed for the C library's calls)

**Showed.** With prom-client, a new clone's first scrape was a 500: it adds the difference of two readings of `process.cpuUsage` to a counter, and that was negative.

**Cause.** A restored process is a new one, whose CPU time starts at zero. No call of the kernel's sets it.

**Fix.** The preloaded library stands before `getrusage`, `times`, `clock` and the CPU clocks of `clock_gettime`. The parent keeps the highest value that it has read from each counter,
by process and thread, and a clone adds that. A counter that the parent never read starts at zero, as do a fork's and a new thread's. A reading that the checkpoint
interrupts is made again. The table has 8,192 places; beyond those counters share one, and so jump forward. The result of `times` now follows the monotonic clock, since it too was the machine's own.

**Not chosen.** The node could read `/proc` at the checkpoint, but only in ticks, and would have to pass a table to each clone. A seccomp trap would reach static programs too, at a round trip to the node for each call.

**Still open.** `/proc/self/stat`, and system calls that a static or Go program makes itself, start again at zero. Prometheus's clients for Python and Go only pass that number on, and a scraper takes it for a restart.

**Test.** `TestCPUTimeOfACloneNeverRunsBackwards`. prom-client was run by hand.
